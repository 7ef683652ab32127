package idem.verifier.rewrite;

import static idem.verifier.rewrite.Substitutes.RUNTIME;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.MalformedClassException;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.heap.FieldNote;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Passes each access to a static or enum field through {@link idem.verifier.runtime.StaticField}, so that every active
 * object has its own. It looks at every instruction that is left in the program, whoever may call it. No rewrite adds a
 * branch, so the stack map frames stay valid.
 */
public final class StaticAccess {
    private static final String NOTES = FieldNote.CLASS.replace('.', '/');
    private static final String STATIC_FIELD = "L" + RUNTIME + "StaticField;";
    private static final String OBJECT = "Ljava/lang/Object;";
    private static final int EXTRA_STACK = 5;

    private final Hierarchy hierarchy;
    private final Map<Hierarchy.Field, List<Site>> accesses = new LinkedHashMap<>();
    private final Map<FieldNode, List<Site>> reads = new HashMap<>();
    private final Map<Method, Uses> constructors = new HashMap<>();
    private final Set<MethodNode> enlarged = new HashSet<>();
    private final ClassWriter notes = new ClassWriter(0);

    private StaticAccess(Hierarchy hierarchy) {
        this.hierarchy = hierarchy;
    }

    /** Rewrites the classes, which have been pruned, and returns the class file of the {@link FieldNote}s. */
    public static byte[] redirect(Collection<ClassNode> classes, Hierarchy hierarchy) {
        if (hierarchy.find(NOTES) != null) {
            throw new MalformedClassException(NOTES, "its name is reserved");
        }
        StaticAccess pass = new StaticAccess(hierarchy);
        classes.forEach(type -> type.methods.forEach(method -> pass.analyze(new Method(type, method))));
        return pass.rewrite(classes);
    }

    private void analyze(Method method) {
        String name = method.node().name;
        if (name.equals("<clinit>")) {
            return;
        }
        refuseLateConstants(method);
        if (name.equals("<init>") && isEnum(method.owner().name)) {
            return;
        }
        for (AbstractInsnNode instruction : method.node().instructions) {
            Hierarchy.Field field = instruction instanceof FieldInsnNode access ? hierarchy.resolve(access) : null;
            if (field == null || Hierarchy.isPlatform(field.owner().name)) {
                continue;
            }
            Site site = new Site(method, instruction);
            accesses.computeIfAbsent(field, _ -> new ArrayList<>()).add(site);
            if (isRead(site)) {
                reads.computeIfAbsent(field.node(), _ -> new ArrayList<>()).add(site);
            } else if (instruction.getOpcode() == Opcodes.PUTFIELD
                    && (field.node().access & Opcodes.ACC_FINAL) != 0
                    && !initializesItself(site)) {
                // The JVM allows more of this than Java does, and the field would pass for one that can't change.
                field.node().access &= ~Opcodes.ACC_FINAL;
            }
        }
    }

    /** An enum's constructor is left as it is, so it must run only while the classes are initialized. */
    private void refuseLateConstants(Method method) {
        for (AbstractInsnNode instruction : method.node().instructions) {
            if (instruction instanceof TypeInsnNode creation
                    && creation.getOpcode() == Opcodes.NEW
                    && isEnum(creation.desc)) {
                throw new MalformedClassException(method.owner().name, method + " makes a constant of an enum");
            }
        }
    }

    /** {@return whether a write is a constructor's, to nothing but the object that it constructs} */
    private boolean initializesItself(Site write) {
        if (!write.method().node().name.equals("<init>")) {
            return false;
        }
        Uses uses = constructors.computeIfAbsent(write.method(), Uses::new);
        return List.of(uses.parameter(0)).containsAll(uses.originsOf(new Uses.Use(write.instruction(), 0)));
    }

    private byte[] rewrite(Collection<ClassNode> classes) {
        int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL | Opcodes.ACC_SUPER | Opcodes.ACC_SYNTHETIC;
        notes.visit(Opcodes.V17, access, NOTES, null, Hierarchy.OBJECT, null);
        ReadOnlyFields readOnly = new ReadOnlyFields(hierarchy, reads);
        for (ClassNode type : classes) {
            for (FieldNode node : type.fields) {
                Hierarchy.Field field = new Hierarchy.Field(type, node);
                if (readOnly.isReadOnly(field)) {
                    note(FieldNote.READ_ONLY, field);
                }
            }
        }
        accesses.forEach((field, sites) -> {
            boolean isAssigned = !sites.stream().allMatch(StaticAccess::isRead);
            if ((isStatic(field) || isEnum(field.owner().name)) && (isAssigned || mayLeadToChange(field))) {
                if (isAssigned) {
                    note(FieldNote.ASSIGNED, field);
                }
                String own = note(FieldNote.REDIRECTED, field);
                sites.forEach(site -> redirect(site, isStatic(field), own));
            }
        });
        return notes.toByteArray();
    }

    private String note(FieldNote note, Hierarchy.Field field) {
        String name = note.about(field.owner().name, field.node().name);
        notes.visitField(Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, name, STATIC_FIELD, null, null);
        return name;
    }

    private void redirect(Site site, boolean isStatic, String own) {
        MethodNode method = site.method().node();
        if (enlarged.add(method)) {
            method.maxStack += EXTRA_STACK;
            method.maxLocals++;
        }
        FieldInsnNode access = (FieldInsnNode) site.instruction();
        Type type = Type.getType(access.desc);
        MethodNode replacement = new MethodNode();
        GeneratorAdapter code = new GeneratorAdapter(replacement, Opcodes.ACC_STATIC, "", "()V");
        int spare = method.maxLocals - 1;
        boolean isRead = isRead(site);
        if (!isRead) {
            code.valueOf(type);
        }
        if (!isStatic) {
            if (!isRead) {
                replacement.visitVarInsn(Opcodes.ASTORE, spare);
                code.dup();
            }
            code.dup();
        }
        code.visitFieldInsn(isStatic ? Opcodes.GETSTATIC : Opcodes.GETFIELD, access.owner, access.name, access.desc);
        code.valueOf(type);
        if (!isStatic && !isRead) {
            replacement.visitVarInsn(Opcodes.ALOAD, spare);
        }
        code.visitFieldInsn(Opcodes.GETSTATIC, NOTES, own, STATIC_FIELD);
        String parameters = (isStatic ? "" : "Ljava/lang/Enum;") + OBJECT + (isRead ? "" : OBJECT) + STATIC_FIELD;
        Substitutes.runtime("StaticField", isRead ? "read" : "write", "(" + parameters + ")" + OBJECT)
                .accept(code);
        code.unbox(type);
        method.instructions.insertBefore(access, replacement.instructions);
        if (isRead) {
            method.instructions.remove(access);
        }
    }

    /** A field whose class is missing can hold only null. */
    private boolean mayLeadToChange(Hierarchy.Field field) {
        Type type = Type.getType(field.node().desc);
        if (type.getSort() != Type.OBJECT) {
            return type.getSort() == Type.ARRAY;
        }
        String name = type.getInternalName();
        return !name.equals("java/lang/String") && !isEnum(name) && hierarchy.find(name) != null;
    }

    private boolean isEnum(String type) {
        return hierarchy.isSubtype(type, "java/lang/Enum");
    }

    private static boolean isStatic(Hierarchy.Field field) {
        return (field.node().access & Opcodes.ACC_STATIC) != 0;
    }

    private static boolean isRead(Site site) {
        int opcode = site.instruction().getOpcode();
        return opcode == Opcodes.GETSTATIC || opcode == Opcodes.GETFIELD;
    }
}
