package idem.verifier.flow;

import idem.verifier.classes.ApiLibrary;
import idem.verifier.classes.Findings;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Libraries;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.refusal.RefusalCode;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Refuses the changes that it can see, after initialization, to what a static field or an enum constant leads to. It marks
 * what is read from those fields as {@link Shared}, and follows the mark to every store and every call of the JDK.
 *
 * <p>No answer depends on this, since each active object has its own static state. A program that changes it was most
 * likely written for one copy, and so would be deterministic but wrong.
 */
final class StaticState {
    private static final String ADVICE = "keep what changes in a field of an active object, and copy a constant before"
            + " changing it. Each active object has its own static state, so no other would see the change.";
    private static final List<String> ARRAY_STORES =
            List.of("[I", "[J", "[F", "[D", "[Ljava/lang/Object;", "[B", "[C", "[S");

    private final CallGraph graph;
    private final Hierarchy hierarchy;
    private final Findings findings;
    private final Phases phases;
    private final Libraries libraries;
    private final Set<String> constantClasses = new LinkedHashSet<>();
    private final Set<FieldNode> mayHoldModifiable = new HashSet<>();
    private final Set<FieldNode> mayHoldContents = new HashSet<>();
    private final SharedTypes types;
    private final OwnArrays arrays;
    private final Flow<Shared> flow;

    StaticState(CallGraph graph, Phases phases, Libraries libraries, Findings findings) {
        this.graph = graph;
        this.hierarchy = graph.hierarchy;
        this.findings = findings;
        this.phases = phases;
        this.libraries = libraries;
        this.types = new SharedTypes(hierarchy, constantClasses);
        this.arrays = new OwnArrays(graph);
        this.flow = new Flow<>(hierarchy, graph.bodies, types::mayBe);
    }

    void check() {
        phases.initializing.forEach(method -> flow.body(method).sites().forEach(this::noteInitialization));
        graph.bodies.values().forEach(body -> body.sites().forEach(this::noteAssignment));
        SharedInJdk jdk = new SharedInJdk(graph, flow, types, this::refuseChange);
        for (Method method : phases.running) {
            for (Site site : flow.body(method).sites()) {
                follow(site);
                graph.callees.getOrDefault(site, Set.of()).forEach(callee -> flow.bind(site, callee, 0));
                for (Method callee : graph.platformCallees.getOrDefault(site, Set.of())) {
                    if (JdkEffects.activatesItsLastArgument(callee)) {
                        flow.watchOperand(site, 0, this::activate);
                    } else {
                        jdk.call(site, callee);
                        fillArrays(site, callee);
                    }
                }
            }
        }
        graph.childConstructors.forEach(constructor -> flow.watch(constructor.method(), this::activate));
        graph.callbacks.forEach(jdk::callBack);
        Set<Method> calledBack = new HashSet<>();
        graph.callbacks.forEach(callback -> calledBack.add(callback.method()));
        // The JDK's own objects may hold a constant unseen, as a static comparator holds its lambda.
        for (String constant : constantClasses) {
            Shared self = new Shared(
                    "a static initializer's " + Method.shortName(constant), constant, Shared.Kind.OPAQUE, List.of());
            graph.methodsOf(constant).stream().filter(calledBack::contains).forEach(method -> receive(method, self));
        }
        flow.solve();
    }

    private void noteInitialization(Site site) {
        if (site.instruction() instanceof TypeInsnNode creation
                && creation.getOpcode() == Opcodes.NEW
                && !Hierarchy.isPlatform(creation.desc)
                && !libraries.onlyCaches(creation.desc)) {
            constantClasses.add(creation.desc);
        } else if (site.instruction() instanceof MethodInsnNode call
                && call.owner.equals("java/util/LinkedHashMap")
                && call.desc.equals("(IFZ)V")) {
            refuse(site, "a static map in access order changes when it is read");
        } else if (site.instruction() instanceof MethodInsnNode call
                && call.owner.equals("java/util/stream/Collectors")
                && call.desc.startsWith("(Ljava/lang/Object;")
                && !literals(site).isFrozen(call, Type.getArgumentCount(call.desc) - 1)) {
            refuse(site, "a static collector shares its identity among its uses");
        }
    }

    private void noteAssignment(Site site) {
        if (site.instruction() instanceof FieldInsnNode access
                && (access.getOpcode() == Opcodes.PUTSTATIC || access.getOpcode() == Opcodes.PUTFIELD)) {
            Hierarchy.Field field = hierarchy.resolve(access);
            for (AbstractInsnNode origin : flow.body(site.method()).operand(access, 0)) {
                if (field == null || literals(site).isFrozen(origin)) {
                    continue;
                }
                mayHoldContents.add(field.node());
                if (!(origin instanceof MethodInsnNode call
                        && JdkEffects.is("unmodifiable", call.owner + "." + call.name))) {
                    mayHoldModifiable.add(field.node());
                }
            }
        }
    }

    private Literals literals(Site site) {
        return new Literals(hierarchy, flow.body(site.method()));
    }

    private void follow(Site site) {
        int opcode = site.instruction().getOpcode();
        if (opcode == Opcodes.AALOAD) {
            arrays.elementsOf(site, 1).forEach(place -> flow.link(place, site.instruction()));
        } else {
            flow.move(site);
        }
        if (opcode == Opcodes.AASTORE) {
            arrays.elementsOf(site, 2).forEach(place -> flow.watchOperand(site, 0, value -> flow.add(place, value)));
        }
        if (site.instruction() instanceof FieldInsnNode access) {
            Hierarchy.Field field = hierarchy.resolve(access);
            if (field != null && (opcode == Opcodes.PUTFIELD || !Hierarchy.isPlatform(field.owner().name))) {
                followField(site, field);
            }
        } else if (opcode == Opcodes.AALOAD) {
            flow.watchOperand(site, 1, array -> {
                if (types.mayBe(array, "[Ljava/lang/Object;")) {
                    array.elements().forEach(element -> flow.add(site.instruction(), element));
                }
            });
        } else if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
            flow.watchOperand(site, 2, array -> {
                if (types.mayBe(array, ARRAY_STORES.get(opcode - Opcodes.IASTORE))
                        || (opcode == Opcodes.BASTORE && types.mayBe(array, "[Z"))) {
                    refuseChange(site, array);
                }
            });
        }
    }

    /** The JDK may put anything that it holds into an array that it is given to change. */
    private void fillArrays(Site site, Method callee) {
        int count = Type.getArgumentCount(callee.node().desc);
        for (int i = 0; i < count; i++) {
            if (JdkEffects.changesArgument(callee, i)) {
                arrays.elementsOf(site, count - 1 - i).forEach(place -> flow.link(Body.HEAP, place));
            }
        }
    }

    private void followField(Site site, Hierarchy.Field field) {
        int opcode = site.instruction().getOpcode();
        boolean isRead = opcode == Opcodes.GETSTATIC || opcode == Opcodes.GETFIELD;
        if ((field.node().access & Opcodes.ACC_STATIC) != 0
                || hierarchy.isSubtype(field.owner().name, "java/lang/Enum")) {
            if (isRead) {
                read(site, field, field.toString());
            } else {
                refuse(site, field + " is assigned after initialization");
            }
            return;
        }
        flow.watchOperand(site, isRead ? 0 : 1, object -> {
            if (!types.mayBe(object, field.owner().name)) {
                return;
            } else if (isRead) {
                read(site, field, object.origin());
            } else {
                refuseChange(site, object);
            }
        });
    }

    private void read(Site site, Hierarchy.Field field, String origin) {
        if (libraries.onlyCaches(field.owner().name)) {
            return;
        }
        for (Shared held : types.of(origin, field.node())) {
            if (mayHoldModifiable.contains(field.node())) {
                flow.add(site.instruction(), held);
            } else if (mayHoldContents.contains(field.node())
                    && !held.elements().isEmpty()) {
                flow.add(site.instruction(), held.frozenAs(held.type()));
            }
        }
    }

    /** A constant that is made an active object serves requests, so any of its methods may run on it. */
    private void activate(Shared constant) {
        for (String type : constantClasses) {
            if (types.mayBe(constant, type)) {
                graph.methodsOf(type).forEach(method -> receive(method, constant));
            }
        }
    }

    private void receive(Method method, Shared receiver) {
        flow.add(flow.body(method).parameters().getFirst(), receiver);
    }

    private void refuseChange(Site site, Shared changed) {
        if (changed.kind() != Shared.Kind.UNMODIFIABLE) {
            String how = site.instruction() instanceof MethodInsnNode call
                    ? Method.shortName(call.owner) + "." + call.name
                    : "this assignment";
            refuse(site, how + " may change an object reached from " + changed.origin());
        }
    }

    private void refuse(Site site, String problem) {
        // The collections write only to their own lists and arrays, which this analysis can't tell from a program's.
        String writer = site.method().owner().name;
        if (!libraries.onlyCaches(writer) && !ApiLibrary.isCollections(writer)) {
            findings.refuse(RefusalCode.STATIC_STATE, site, problem, ADVICE);
        }
    }
}
