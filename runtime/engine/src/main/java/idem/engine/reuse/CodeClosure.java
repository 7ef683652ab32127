package idem.engine.reuse;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import idem.api.Sender;
import idem.verifier.heap.FieldNote;
import idem.verifier.runtime.Identified;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Finds all of a program's code that a task may run or depend on, by rapid type analysis. It starts from the task's function, the
 * classes in its argument, and every static initializer, since one of those can change another class's constants. Too much costs only
 * hits, and too little gives a stale answer.
 *
 * <p>The check has turned lambdas into classes, and refuses reflection. So an instance comes only from {@code new}, the argument or a
 * copy, and a method is called only by name, or by the platform through a type of its own. The platform's own reflection is listed in
 * {@link #allowForReflection}, and any more of it must be added there.
 */
final class CodeClosure {
    private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<]+)[;<]");
    private static final String CONSTRUCTOR = "<init>";
    private static final String RECORD = "java/lang/Record";
    private static final String ENUM = "java/lang/Enum";
    private static final String SENDER = Type.getInternalName(Sender.class);

    /** The platform's supertypes that let it call nothing but {@link #CALLED_ON_ANY}. */
    private static final Set<String> CLOSED_TYPES =
            Set.of("java/lang/Object", RECORD, ENUM, "java/io/Serializable", Type.getInternalName(Identified.class));

    private static final Set<String> CALLED_ON_ANY = Set.of("equals", "hashCode", "toString", "clone", "identity$");

    private record Member(ClassNode owner, MethodNode method) {}

    private final ParsedClasses classes;
    private final Set<ClassNode> named = new HashSet<>();
    private final Set<ClassNode> instantiated = new HashSet<>();

    /** The instantiated classes and their supertypes. */
    private final Set<ClassNode> inInstances = new HashSet<>();

    /** Those of them that the platform may call. It also looks at a map's or a set's methods, to decide whether that can be sent. */
    private final Set<ClassNode> openToPlatform = new HashSet<>();

    private final Set<ClassNode> foreseen = new HashSet<>();
    private final Set<String> calledVirtually = new HashSet<>();
    private final Set<String> usedFields = new HashSet<>();

    /** The methods of instances that no code has called yet, by name and descriptor. */
    private final Map<String, List<Member>> dormant = new HashMap<>();

    private final Set<Member> reached = new HashSet<>();
    private final Queue<Member> unread = new ArrayDeque<>();

    private boolean readsIds;

    private CodeClosure(ParsedClasses classes) {
        this.classes = classes;
    }

    /** Takes binary names, all of the program's own classes. */
    static TaskCode of(ParsedClasses classes, String function, Set<String> inArgument) {
        var closure = new CodeClosure(classes);
        classes.all().forEach(closure::addInitializer);
        closure.addFunction(closure.require(function));
        inArgument.forEach(name -> closure.addValue(closure.require(name)));
        closure.readAll();
        return closure.describe(function);
    }

    /**
     * Does the same for an object. It may be sent any record or enum constant, and may run whatever its tasks and children do.
     *
     * @param inState the program's classes that its first state holds or names, and the interfaces of its own and its references'
     * @param requests the names and descriptors of its interface's
     */
    static ObjectCode ofObject(ParsedClasses classes, Set<String> inState, List<String> requests) {
        var closure = new CodeClosure(classes);
        closure.calledVirtually.addAll(requests);
        classes.all().forEach(closure::addInitializer);
        classes.all().stream()
                .filter(type -> type.superName.equals(RECORD) || type.superName.equals(ENUM))
                .forEach(closure::addValue);
        inState.forEach(name -> closure.addValue(closure.require(name)));
        closure.readAll();
        return new ObjectCode(HexFormat.of().formatHex(closure.describe("").sha256()), closure.readsIds);
    }

    private void readAll() {
        while (!unread.isEmpty()) {
            read(unread.remove().method());
        }
    }

    private ClassNode require(String binaryName) {
        return requireNonNull(classes.find(binaryName.replace('.', '/')), binaryName);
    }

    /** Classes are initialized by name, and supertypes first. So one without an initializer may still change the order of the others. */
    private void addInitializer(ClassNode type) {
        for (ClassNode ancestor : classes.ancestryOf(type.name)) {
            for (MethodNode method : ancestor.methods) {
                if (method.name.equals(ParsedClasses.INITIALIZER)) {
                    name(type.name);
                    reach(new Member(ancestor, method));
                }
            }
        }
    }

    private void addFunction(ClassNode function) {
        instantiate(function);
        for (MethodNode method : function.methods) {
            if (method.name.equals("apply")) {
                String signature = requireNonNullElse(method.signature, method.desc);
                foreseeAllIn(signature.substring(0, signature.lastIndexOf(')')));
            }
        }
    }

    private void addValue(ClassNode type) {
        instantiate(type);
        foresee(type);
    }

    /** Allows at once for the values that a declared type may hold, so that few arguments need a closure of their own. */
    private void foresee(ClassNode type) {
        if (!foreseen.add(type)) {
            return;
        }
        if (type.superName.equals(RECORD)) {
            instantiate(type);
            type.fields.stream()
                    .filter(field -> !isStatic(field.access))
                    .forEach(field -> foreseeAllIn(requireNonNullElse(field.signature, field.desc)));
        } else if (type.permittedSubclasses != null) {
            type.permittedSubclasses.forEach(subclass -> foreseeAllIn("L" + subclass + ";"));
        }
    }

    private void foreseeAllIn(String signature) {
        CLASS_IN_SIGNATURE
                .matcher(signature)
                .results()
                .flatMap(match -> Stream.ofNullable(classes.find(match.group(1))))
                .forEach(this::foresee);
    }

    private void instantiate(ClassNode type) {
        if (!instantiated.add(type)) {
            return;
        }
        name(type.name);
        Set<ClassNode> ancestry = classes.ancestryOf(type.name);
        inInstances.addAll(ancestry);
        boolean isOpenToPlatform = ancestry.stream()
                .flatMap(ancestor -> ParsedClasses.parentsOf(ancestor).stream())
                .anyMatch(parent -> classes.find(parent) == null && !CLOSED_TYPES.contains(parent));
        if (isOpenToPlatform) {
            openToPlatform.addAll(ancestry);
        }
        for (ClassNode owner : ancestry) {
            for (MethodNode method : owner.methods) {
                if (!isStatic(method.access) && !method.name.equals(CONSTRUCTOR)) {
                    offer(new Member(owner, method), isOpenToPlatform || CALLED_ON_ANY.contains(method.name));
                }
            }
        }
    }

    private void offer(Member member, boolean isCalledByPlatform) {
        String signature = member.method.name + member.method.desc;
        if (isCalledByPlatform || calledVirtually.contains(signature)) {
            reach(member);
        } else {
            dormant.computeIfAbsent(signature, _ -> new ArrayList<>()).add(member);
        }
    }

    private void name(String internalName) {
        if (internalName.startsWith("[")) {
            name(Type.getType(internalName));
            return;
        }
        for (ClassNode type : classes.ancestryOf(internalName)) {
            if (named.add(type)) {
                allowForReflection(type);
            }
        }
    }

    /** Given only its class, the JDK lists an enum's constants, and the collections construct a record from a table's row. */
    private void allowForReflection(ClassNode type) {
        if (type.superName.equals(ENUM)) {
            call(Opcodes.INVOKESTATIC, type.name, "values", "()[L" + type.name + ";");
        } else if (type.superName.equals(RECORD)) {
            foresee(type);
            type.methods.stream()
                    .filter(method -> method.name.equals(CONSTRUCTOR))
                    .forEach(method -> reach(new Member(type, method)));
        }
    }

    private void name(Type type) {
        switch (type.getSort()) {
            case Type.OBJECT -> name(type.getInternalName());
            case Type.ARRAY -> name(type.getElementType());
            case Type.METHOD -> {
                Stream.of(type.getArgumentTypes()).forEach(this::name);
                name(type.getReturnType());
            }
            default -> {}
        }
    }

    private void reach(Member member) {
        if (reached.add(member)) {
            unread.add(member);
        }
    }

    private void read(MethodNode method) {
        method.tryCatchBlocks.stream().filter(block -> block.type != null).forEach(block -> name(block.type));
        for (AbstractInsnNode instruction : method.instructions) {
            switch (instruction) {
                case TypeInsnNode made when made.getOpcode() == Opcodes.NEW -> create(made.desc);
                case TypeInsnNode use -> name(use.desc);
                case MultiANewArrayInsnNode made -> name(made.desc);
                case FieldInsnNode access -> use(access.owner, access.name);
                case MethodInsnNode call -> call(call.getOpcode(), call.owner, call.name, call.desc);
                case LdcInsnNode load -> readConstant(load.cst);
                case InvokeDynamicInsnNode site -> {
                    name(Type.getMethodType(site.desc));
                    readConstant(site.bsm);
                    Stream.of(site.bsmArgs).forEach(this::readConstant);
                }
                default -> {}
            }
        }
    }

    private void readConstant(Object constant) {
        switch (constant) {
            case Type type -> name(type);
            case Handle field when field.getTag() <= Opcodes.H_PUTSTATIC -> use(field.getOwner(), field.getName());
            case Handle target -> {
                create(target.getOwner());
                call(Opcodes.INVOKESTATIC, target.getOwner(), target.getName(), target.getDesc());
                call(Opcodes.INVOKEVIRTUAL, target.getOwner(), target.getName(), target.getDesc());
            }
            case ConstantDynamic computed -> {
                readConstant(computed.getBootstrapMethod());
                for (int i = 0; i < computed.getBootstrapMethodArgumentCount(); i++) {
                    readConstant(computed.getBootstrapMethodArgument(i));
                }
            }
            default -> {}
        }
    }

    private void create(String internalName) {
        Stream.ofNullable(classes.find(internalName)).forEach(this::instantiate);
    }

    private void use(String owner, String field) {
        name(owner);
        classes.ancestryOf(owner).forEach(type -> usedFields.add(type.name + "." + field));
    }

    private void call(int opcode, String owner, String name, String descriptor) {
        name(owner);
        readsIds |= owner.equals(SENDER) && (name.equals("id") || name.equals(CONSTRUCTOR));
        if (opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE) {
            calledVirtually.add(name + descriptor);
            requireNonNullElse(dormant.remove(name + descriptor), List.<Member>of())
                    .forEach(this::reach);
            return;
        }
        for (ClassNode type : classes.ancestryOf(owner)) {
            type.methods.stream()
                    .filter(method -> method.name.equals(name) && method.desc.equals(descriptor))
                    .forEach(method -> reach(new Member(type, method)));
        }
    }

    private TaskCode describe(String function) {
        noteFieldsThatMatter();
        SortedMap<String, byte[]> parts = new TreeMap<>();
        named.forEach(type -> parts.put(
                binaryName(type), classes.hashOf(type, field -> matters(type, field), openToPlatform.contains(type))));
        reached.forEach(member -> parts.put(
                binaryName(member.owner) + "." + member.method.name + member.method.desc,
                classes.hashOf(member.method)));
        Hashing all = new Hashing().add(function);
        parts.forEach((name, hash) -> all.add(name).add(hash));
        return new TaskCode(
                function,
                all.finish(),
                parts,
                instantiated.stream().map(CodeClosure::binaryName).collect(Collectors.toSet()));
    }

    /** The check's notes on a field decide whether a task gets its own copy of it, and may follow from code that no task runs. */
    private void noteFieldsThatMatter() {
        String notes = FieldNote.CLASS.replace('.', '/');
        for (ClassNode type : named) {
            for (FieldNode field : type.fields) {
                if (!type.name.equals(notes) && matters(type, field)) {
                    Stream.of(FieldNote.values())
                            .forEach(note -> usedFields.add(notes + "." + note.about(type.name, field.name)));
                }
            }
        }
    }

    private boolean matters(ClassNode type, FieldNode field) {
        return usedFields.contains(type.name + "." + field.name)
                || (!isStatic(field.access) && inInstances.contains(type));
    }

    private static String binaryName(ClassNode type) {
        return type.name.replace('/', '.');
    }

    private static boolean isStatic(int access) {
        return (access & Opcodes.ACC_STATIC) != 0;
    }
}
