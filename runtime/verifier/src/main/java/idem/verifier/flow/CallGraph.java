package idem.verifier.flow;

import idem.verifier.classes.ApiLibrary;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Who calls whom, found by following each class's instances to the calls made on them. This tells a request to a
 * reference from a direct call, and a lambda that is given to the JDK from one that only the program calls.
 */
final class CallGraph {
    private static final String REFERENCE = "a reference";
    private static final String FOREIGN = "an object of the platform's";
    private static final Set<String> MAKE_REFERENCES =
            Set.of("idem/api/Wiring.create", "idem/api/Wiring.declare", "idem/api/Idem.self", "idem/api/Idem.spawn");

    /** The platform may call {@code method}: because of the call at {@code handedAt}, or at any time if that is null. */
    record Callback(Method method, @Nullable Site handedAt) {}

    final Hierarchy hierarchy;
    final Map<Method, Body> bodies = new LinkedHashMap<>();
    final Map<Site, Set<Method>> callees = new LinkedHashMap<>();
    final Map<Site, Set<Method>> platformCallees = new LinkedHashMap<>();
    final Set<Callback> callbacks = new LinkedHashSet<>();
    final Set<Callback> childConstructors = new LinkedHashSet<>();

    /** The constructors that Idem calls for a table's row or for JSON. Unlike other callbacks, they are given only new values. */
    final Set<Callback> constructions = new LinkedHashSet<>();

    final Set<Callback> tasks = new LinkedHashSet<>();
    final Set<String> activeClasses = new LinkedHashSet<>();

    /** The calls whose receiver may be a reference. */
    final Set<Site> requests = new LinkedHashSet<>();

    private final Set<String> valueClasses = new LinkedHashSet<>();
    private final Set<String> interfaces = new LinkedHashSet<>();
    private final Collection<Method> recordConstructors;
    private final boolean readsTables;
    private final Flow<String> flow;

    CallGraph(
            Hierarchy hierarchy,
            Collection<Method> methods,
            Collection<ClassNode> instantiated,
            Collection<Method> recordConstructors) {
        this.hierarchy = hierarchy;
        this.recordConstructors = recordConstructors;
        readsTables =
                methods.stream().anyMatch(method -> ApiLibrary.readsTable(method.owner().name, method.node().name));
        for (Method method : methods) {
            if (!method.is(Opcodes.ACC_NATIVE)) {
                bodies.put(method, new Body(method));
            }
            if ((method.owner().access & Opcodes.ACC_INTERFACE) != 0) {
                interfaces.add(method.owner().name);
            }
        }
        flow = new Flow<>(hierarchy, bodies, this::mayBe);
        flow.add(Body.HEAP, FOREIGN);
        instantiated.forEach(this::seed);
        bodies.values().forEach(body -> body.sites().forEach(this::follow));
        flow.solve();
    }

    Body body(Method method) {
        return flow.body(method);
    }

    /** {@return the reachable virtual methods that instances of the class run} */
    Set<Method> methodsOf(String type) {
        Set<Method> methods = new LinkedHashSet<>();
        for (ClassNode ancestor : hierarchy.supertypes(type)) {
            for (MethodNode node : ancestor.methods) {
                Method method = new Method(ancestor, node);
                if (method.isVirtual() && bodies.containsKey(method)) {
                    methods.add(method);
                }
            }
        }
        return methods;
    }

    private boolean mayBe(String value, String type) {
        if (value.equals(REFERENCE)) {
            ClassNode cast = type.startsWith("[") ? null : hierarchy.find(type);
            return cast != null && (cast.superName == null || (cast.access & Opcodes.ACC_INTERFACE) != 0);
        }
        return value.equals(FOREIGN)
                ? Hierarchy.isPlatform(type)
                : !type.startsWith("[") && hierarchy.isSubtype(value, type);
    }

    private void seed(ClassNode type) {
        // Records and enums arrive in requests, so they may be anywhere.
        if (hierarchy.isSubtype(type.name, "java/lang/Record") || hierarchy.isSubtype(type.name, "java/lang/Enum")) {
            valueClasses.add(type.name);
        }
        for (Method method : methodsOf(type.name)) {
            List<AbstractInsnNode> parameters = flow.body(method).parameters();
            flow.add(parameters.getFirst(), type.name);
            Type[] types = Type.getArgumentTypes(method.node().desc);
            for (int i = 0; i < types.length; i++) {
                if (!JdkEffects.isCalledOnlyWhenHanded(types[i].getInternalName())) {
                    flow.add(parameters.get(i + 1), FOREIGN);
                }
            }
        }
        for (Method overridden : hierarchy.platformMethods(type)) {
            String owner = overridden.owner().name;
            if (owner.equals("idem/api/Selective")
                    || (owner.startsWith("java/") && !JdkEffects.isCalledOnlyWhenHanded(owner))) {
                hierarchy.selfAndReferences(type).forEach(receiver -> callBack(receiver.name, overridden, null));
            }
        }
    }

    private void follow(Site site) {
        AbstractInsnNode instruction = site.instruction();
        flow.move(site);
        if (instruction.getOpcode() == Opcodes.NEW) {
            String type = ((TypeInsnNode) instruction).desc;
            flow.add(instruction, Hierarchy.isPlatform(type) ? FOREIGN : type);
        } else if (instruction.getOpcode() == Opcodes.LDC || instruction.getOpcode() == Opcodes.INVOKEDYNAMIC) {
            flow.add(instruction, FOREIGN);
        } else if (instruction instanceof MethodInsnNode call) {
            Method named = hierarchy.resolve(call);
            if (named == null) {
                return;
            } else if (!named.isVirtual() || call.getOpcode() == Opcodes.INVOKESPECIAL) {
                connect(site, named, 0);
                return;
            } else if (!named.isProgram() && (!call.itf || named.owner().name.startsWith("idem/"))) {
                connect(site, named, 0);
            }
            valueClasses.forEach(value -> dispatch(site, named, value));
            flow.watchOperand(site, Type.getArgumentCount(call.desc), receiver -> dispatch(site, named, receiver));
        }
    }

    private void dispatch(Site site, Method named, String receiver) {
        MethodInsnNode call = (MethodInsnNode) site.instruction();
        if (!mayBe(receiver, call.owner)) {
            return;
        } else if (receiver.equals(FOREIGN)) {
            connect(site, named, 0);
        } else if (receiver.equals(REFERENCE)) {
            // A request runs elsewhere, but an interface's default method runs in the caller.
            requests.add(site);
            flow.add(call, FOREIGN);
            for (Method method : bodies.keySet()) {
                if ((method.owner().access & Opcodes.ACC_INTERFACE) != 0
                        && method.node().name.equals(call.name)
                        && method.node().desc.equals(call.desc)
                        && hierarchy.isSubtype(method.owner().name, named.owner().name)) {
                    connect(site, method, 0);
                }
            }
        } else {
            Method target = hierarchy.select(receiver, named);
            if (target != null) {
                connect(site, target, 1);
            }
        }
    }

    private void connect(Site site, Method callee, int firstOperand) {
        if (bodies.containsKey(callee)) {
            if (callees.computeIfAbsent(site, _ -> new LinkedHashSet<>()).add(callee)) {
                flow.bind(site, callee, firstOperand);
            } else if (firstOperand == 0) {
                flow.bind(site, callee, 0);
            }
        } else if (!callee.isProgram()
                && platformCallees
                        .computeIfAbsent(site, _ -> new LinkedHashSet<>())
                        .add(callee)) {
            callPlatform(site, callee);
        }
    }

    private void callPlatform(Site site, Method callee) {
        MethodInsnNode call = (MethodInsnNode) site.instruction();
        String member = callee.owner().name + "." + call.name;
        if (MAKE_REFERENCES.contains(member)) {
            flow.add(call, REFERENCE);
        } else {
            flow.link(Body.HEAP, call);
        }
        if (ApiLibrary.constructsRecords(callee.owner().name, call.name, readsTables)) {
            recordConstructors.forEach(constructor -> construct(constructor, site));
        }
        if (JdkEffects.activatesItsLastArgument(callee)) {
            flow.watchOperand(site, 0, activeClasses::add);
        } else if (member.equals("idem/api/Idem.spawn")) {
            flow.watchOperand(site, 1, constructor -> spawn(site, constructor));
        } else if (member.equals("idem/api/Idem.task")) {
            flow.watchOperand(
                    site, 1, function -> applyOf(function).ifPresent(apply -> tasks.add(new Callback(apply, site))));
        } else {
            List<Type> types = Body.operandTypes(call);
            for (int i = 0; i < types.size(); i++) {
                boolean isReceiver = i == 0 && call.getOpcode() != Opcodes.INVOKESTATIC;
                String type = isReceiver ? callee.owner().name : types.get(i).getInternalName();
                boolean isInert = isReceiver
                        && (callee.is(Opcodes.ACC_ABSTRACT)
                                || (type.equals(Hierarchy.OBJECT) && !call.name.equals("clone")));
                if (types.get(i).getSort() == Type.OBJECT && !isInert) {
                    flow.watchOperand(site, types.size() - 1 - i, value -> hand(value, type, site));
                    valueClasses.forEach(value -> hand(value, type, site));
                }
            }
        }
    }

    private void hand(String value, String asType, @Nullable Site site) {
        flow.add(Body.HEAP, value);
        ClassNode declared = JdkEffects.isCalledOnlyWhenHanded(asType) ? hierarchy.find(asType) : null;
        for (String receiver : value.equals(REFERENCE) ? interfaces : Set.of(value)) {
            if (declared != null && hierarchy.isSubtype(receiver, asType)) {
                for (Method method : hierarchy.platformMethods(declared)) {
                    if (!method.owner().name.equals(Hierarchy.OBJECT)) {
                        callBack(receiver, method, site);
                    }
                }
            }
        }
    }

    private void callBack(String type, Method overridden, @Nullable Site site) {
        Method method = hierarchy.select(type, overridden);
        if (method != null && bodies.containsKey(method) && callbacks.add(new Callback(method, site))) {
            if (interfaces.contains(type)) {
                flow.add(flow.body(method).parameters().getFirst(), REFERENCE);
            }
            flow.body(method).parameters().stream().skip(1).forEach(parameter -> flow.link(Body.HEAP, parameter));
            String result = Type.getReturnType(overridden.node().desc).getInternalName();
            flow.watch(method, value -> hand(value, result, site));
        }
    }

    private void construct(Method constructor, Site site) {
        if (bodies.containsKey(constructor) && constructions.add(new Callback(constructor, site))) {
            List<AbstractInsnNode> parameters = flow.body(constructor).parameters();
            flow.add(parameters.getFirst(), constructor.owner().name);
            parameters.stream().skip(1).forEach(parameter -> flow.link(Body.HEAP, parameter));
        }
    }

    private void spawn(Site site, String constructor) {
        applyOf(constructor)
                .filter(apply -> childConstructors.add(new Callback(apply, site)))
                .ifPresent(apply -> flow.watch(apply, activeClasses::add));
    }

    private Optional<Method> applyOf(String function) {
        return Optional.ofNullable(hierarchy.resolve(function, "apply", "(Ljava/lang/Object;)Ljava/lang/Object;"))
                .filter(bodies::containsKey);
    }
}
