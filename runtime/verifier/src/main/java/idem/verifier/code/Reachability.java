package idem.verifier.code;

import idem.verifier.classes.ApiLibrary;
import idem.verifier.classes.Findings;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.resources.ResourceReads;
import idem.verifier.rewrite.Lambdas;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Finds the methods that can run, by rapid type analysis: a virtual call reaches its implementation in each class that
 * is ever instantiated, and the platform may call whatever overrides one of its methods. Soundness does not rest on
 * this, because {@link Outline} deletes the code of all other methods.
 */
final class Reachability {
    private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<]+)[;<]");

    private final Hierarchy hierarchy;
    private final Findings findings;
    private final Lambdas lambdas;
    private final Traps traps;
    private final Set<Method> methods = new LinkedHashSet<>();
    private final Deque<Method> pending = new ArrayDeque<>();
    private final Map<ClassNode, Site> instantiated = new LinkedHashMap<>();
    /** The instantiated classes, and their interfaces, of which there may be references. */
    private final Set<ClassNode> receivers = new LinkedHashSet<>();

    private final Map<Method, Site> virtualCalls = new LinkedHashMap<>();
    private final Set<ClassNode> initialized = new HashSet<>();
    private final Set<Object> linked = new HashSet<>();

    /** The records whose class literals the code has. Any of them, or of those in them, may be what a table or JSON is read as. */
    private final Map<ClassNode, Site> namedRecords = new LinkedHashMap<>();

    private final Set<Method> recordConstructors = new LinkedHashSet<>();
    private boolean readsRecords;

    Reachability(Hierarchy hierarchy, Traps traps, Findings findings) {
        this.hierarchy = hierarchy;
        this.findings = findings;
        this.lambdas = new Lambdas(hierarchy);
        this.traps = traps;
    }

    Set<Method> methods() {
        return methods;
    }

    /** {@return the constructors that Idem may call for a table's row or for JSON} */
    Set<Method> recordConstructors() {
        return recordConstructors;
    }

    /** {@return each instantiated class of the program, with a place that instantiates it} */
    Map<ClassNode, Site> instantiated() {
        return instantiated;
    }

    /** {@return whether reachable code names the field or method, given as its node} */
    boolean isLinked(Object member) {
        return linked.contains(member);
    }

    /** Adds all that follows from the platform's calling a constructor. */
    void construct(Method constructor) {
        reach(constructor, null);
        instantiate(
                constructor.owner(),
                new Site(constructor, constructor.node().instructions.getFirst()),
                null);
        drain();
    }

    /** Adds all that follows from the platform's asking an enum for its constants. */
    void enumerate(ClassNode enumeration) {
        initialize(enumeration, null);
        reach(hierarchy.resolve(enumeration.name, "values", "()[L" + enumeration.name + ";"), null);
        drain();
    }

    private void drain() {
        while (!pending.isEmpty()) {
            Method method = pending.remove();
            nameDirectSuperclass(method);
            lambdas.desugar(method);
            ResourceReads.redirectIn(method, hierarchy);
            traps.setIn(method);
            for (AbstractInsnNode instruction : method.node().instructions) {
                follow(new Site(method, instruction));
            }
        }
    }

    /** The JVM starts a {@code super} call from there, whichever superclass it names. Every later pass can now rely on the name. */
    private void nameDirectSuperclass(Method method) {
        String parent = method.owner().superName;
        for (AbstractInsnNode instruction : method.node().instructions) {
            if (instruction instanceof MethodInsnNode call
                    && call.getOpcode() == Opcodes.INVOKESPECIAL
                    && !call.itf
                    && !call.name.equals("<init>")
                    && hierarchy.isSubtype(parent, call.owner)) {
                call.owner = parent;
            }
        }
    }

    private void follow(Site site) {
        AbstractInsnNode instruction = site.instruction();
        if (instruction instanceof TypeInsnNode creation && creation.getOpcode() == Opcodes.NEW) {
            ClassNode type = Hierarchy.isPlatform(creation.desc) ? null : hierarchy.find(creation.desc);
            if (type != null) {
                instantiate(type, site, site);
            }
        } else if (instruction instanceof FieldInsnNode access) {
            Hierarchy.Field field = hierarchy.resolve(access);
            if (field != null) {
                linked.add(field.node());
                initialize(field.owner(), site);
            }
        } else if (instruction instanceof LdcInsnNode constant && constant.cst instanceof Type literal) {
            nameRecordsIn(literal.getDescriptor(), site);
        } else if (instruction instanceof MethodInsnNode call) {
            if (!readsRecords && ApiLibrary.readsRecords(call.owner, call.name)) {
                readsRecords = true;
                new LinkedHashMap<>(namedRecords).forEach(this::readRecord);
            }
            Method called = hierarchy.resolve(call);
            if (called == null || !called.isProgram()) {
                return;
            }
            linked.add(called.node());
            if (!called.isVirtual() || call.getOpcode() == Opcodes.INVOKESPECIAL) {
                initialize(called.owner(), site);
                reach(called, site);
            } else if (virtualCalls.putIfAbsent(called, site) == null) {
                // The receiver may be a reference, which runs the default methods of an interface with no instances.
                if ((called.owner().access & Opcodes.ACC_INTERFACE) != 0) {
                    reach(called, site);
                }
                receivers.forEach(type -> dispatch(type, called, site));
            }
        }
    }

    private void nameRecordsIn(String signature, Site literal) {
        for (Matcher names = CLASS_IN_SIGNATURE.matcher(signature); names.find(); ) {
            ClassNode type = Hierarchy.isPlatform(names.group(1)) ? null : hierarchy.find(names.group(1));
            if (type != null
                    && type.recordComponents != null
                    && namedRecords.putIfAbsent(type, literal) == null
                    && readsRecords) {
                readRecord(type, literal);
            }
        }
    }

    /** Adds all that follows from the platform's calling a record's canonical constructor. */
    private void readRecord(ClassNode record, Site literal) {
        String parameters = record.recordComponents.stream()
                .map(component -> component.descriptor)
                .collect(Collectors.joining("", "(", ")V"));
        Method constructor = hierarchy.resolve(record.name, "<init>", parameters);
        reach(constructor, literal);
        if (constructor != null) {
            recordConstructors.add(constructor);
        }
        instantiate(record, literal, literal);
        record.recordComponents.forEach(component ->
                nameRecordsIn(Objects.requireNonNullElse(component.signature, component.descriptor), literal));
    }

    private void instantiate(ClassNode type, Site site, @Nullable Site caller) {
        if (instantiated.putIfAbsent(type, site) != null) {
            return;
        }
        initialize(type, caller);
        for (ClassNode receiver : hierarchy.selfAndReferences(type)) {
            if (receivers.add(receiver)) {
                hierarchy.platformMethods(receiver).forEach(method -> dispatch(receiver, method, caller));
                virtualCalls.forEach((called, call) -> dispatch(receiver, called, call));
            }
        }
    }

    private void dispatch(ClassNode type, Method called, @Nullable Site caller) {
        if (hierarchy.isSubtype(type.name, called.owner().name)) {
            reach(hierarchy.select(type.name, called), caller);
            // From another package, such a method is overridden only through one in between, which must stay declared.
            if (!called.is(Opcodes.ACC_PUBLIC | Opcodes.ACC_PROTECTED)) {
                hierarchy
                        .declarations(type.name, called.node().name, called.node().desc)
                        .forEach(method -> linked.add(method.node()));
            }
        }
    }

    private void initialize(ClassNode type, @Nullable Site cause) {
        for (ClassNode ancestor : hierarchy.supertypes(type.name)) {
            if (initialized.add(ancestor)) {
                for (MethodNode method : ancestor.methods) {
                    if (method.name.equals("<clinit>")) {
                        reach(new Method(ancestor, method), cause);
                    }
                }
            }
        }
    }

    private void reach(@Nullable Method method, @Nullable Site caller) {
        if (method != null && method.isProgram() && !method.is(Opcodes.ACC_ABSTRACT) && methods.add(method)) {
            pending.add(method);
            if (caller != null) {
                findings.reached(method, caller);
            }
        }
    }
}
