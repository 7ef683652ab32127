package idem.verifier.jdk;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.jdk.Hazard.Kind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Follows the JDK's bytecode from the members that a program may call, and notes each {@link Hazard} on the way. */
final class Search {
    private static final Pattern READS_A_PROPERTY =
            Pattern.compile("java/lang/System\\.(getProperty|getProperties|getenv)"
                    + "|java/lang/(Boolean\\.getBoolean|Integer\\.getInteger|Long\\.getLong)"
                    + "|jdk/internal/misc/VM\\.getSavedPropert.*");
    private static final Pattern READS_THE_HOST =
            Pattern.compile("java/lang/Math\\.(a?(sin|cos|tan)[h2]?|exp|expm1|log|log10|log1p|pow|cbrt|hypot)"
                    + "|java/lang/(Double\\.doubleToRawLong|Float\\.floatToRawInt)Bits"
                    + "|java/lang/System\\.(lineSeparator|currentTimeMillis|nanoTime)"
                    + "|java/nio/(charset/Charset\\.defaultCharset|ByteOrder\\.nativeOrder)"
                    + "|(java/lang/Runtime|java/lang/Thread|jdk/internal/misc/VM)\\..*");
    private static final Pattern MAKES_A_TABLE = Pattern.compile(
            "java/util/((Identity|Weak|concurrent/Concurrent)?HashMap|HashSet|Hashtable)\\.(<init>|new(Hash|Weak|KeySet).*)"
                    + "|java/util/(Set|Map)\\.(of|ofEntries|copyOf)"
                    + "|java/util/stream/Collectors\\.(to(Unmodifiable)?(Set|Map)|groupingBy)");

    /** The JDK keeps some properties in this class's fields, as they were when it started. */
    private static final String STATIC_PROPERTIES = "jdk/internal/util/StaticProperty";

    private final Jdk jdk;
    private final Hierarchy hierarchy;
    private final Verdicts verdicts;
    private final Sightings sightings = new Sightings();
    private final Reach reach;
    private final Addresses addresses;
    private final Statics statics;

    private Search(Jdk jdk, Verdicts verdicts, Remedies remedies) {
        this.jdk = jdk;
        this.hierarchy = jdk.hierarchy();
        this.verdicts = verdicts;
        this.reach = new Reach(
                hierarchy,
                method -> !verdicts.isNeverCalled(method)
                        && !verdicts.isOutside(method.owner().name)
                        && !Addresses.showsAnAddress(method));
        this.addresses = new Addresses(jdk, reach, sightings);
        this.statics = new Statics(jdk, remedies);
    }

    /** {@return each hazard that the members lead to, with a chain of calls that leads there} */
    static Map<Hazard, List<Method>> from(List<Method> members, Jdk jdk, Verdicts verdicts, Remedies remedies) {
        Search search = run(members, jdk, verdicts, remedies);
        return search.sightings.withChains(search.reach);
    }

    /** {@return the methods that a program's calls may lead to} */
    static List<Method> reached(Jdk jdk) {
        return run(jdk.allowed().methods(), jdk, new Verdicts(), new Remedies(jdk))
                .reach
                .methods();
    }

    private static Search run(List<Method> members, Jdk jdk, Verdicts verdicts, Remedies remedies) {
        Search search = new Search(jdk, verdicts, remedies);
        search.begin(members);
        while (search.reach.hasNext()) {
            while (search.reach.hasNext()) {
                search.visit(search.reach.next());
            }
            search.addresses.askAsAProgram(remedies);
        }
        search.addresses.judge();
        search.statics.judge(search.sightings);
        return search;
    }

    private void begin(List<Method> members) {
        jdk.allowed().parents().forEach(parent -> reach.create(parent.name));
        for (String type : verdicts.createdByName()) {
            reach.create(type);
            jdk.constructorsOf(type).forEach(constructor -> reach.call(constructor, constructor));
        }
        for (Hierarchy.Field field : jdk.allowed().fields()) {
            // A chain of calls consists of methods, so the field is given the form of one.
            Method read = new Method(field.owner(), new MethodNode(0, field.node().name, "()V", null, null));
            reach.initialize(read, field.owner().name);
        }
        for (Method member : members) {
            if (READS_THE_HOST.matcher(Hazard.nameOf(member)).matches()) {
                sightings.add(Kind.HOST, member);
            } else if (!Addresses.isQuestion(member.node().name, member.node().desc)) {
                follow(member, member.owner().name, member, member.isVirtual());
            }
        }
    }

    private void visit(Method method) {
        if (method.is(Opcodes.ACC_NATIVE)) {
            sightings.add(Kind.NATIVE, method);
        }
        MethodNode code = jdk.codeOf(method);
        for (AbstractInsnNode instruction : code.instructions) {
            switch (instruction) {
                case MethodInsnNode call -> visitCall(method, call);
                case InvokeDynamicInsnNode dynamic -> visitDynamic(method, dynamic);
                case FieldInsnNode read when read.owner.equals(STATIC_PROPERTIES) -> noteStaticProperty(method, read);
                case FieldInsnNode access
                when access.getOpcode() <= Opcodes.PUTSTATIC ->
                    reach.initialize(method, hierarchy.resolve(access).owner().name);
                case LdcInsnNode literal when literal.cst.toString().contains("%n") -> sightings.add(Kind.HOST, method);
                default -> {
                    if (Twins.areToldApartBy(method, instruction, jdk)) {
                        sightings.add(Kind.TWINS, method);
                    }
                }
            }
        }
        statics.visit(method);
        Handlers.visit(code, jdk.operandsOf(method), hierarchy, kind -> sightings.add(kind, method));
    }

    private void visitCall(Method caller, MethodInsnNode call) {
        Method called = hierarchy.resolve(call);
        if (called == null) {
            // Method handles take any arguments, and so declare none of the methods that are called.
            sightings.add(Kind.EXIT, call.owner, caller);
        } else if (READS_A_PROPERTY.matcher(Hazard.nameOf(called)).matches()) {
            int arguments = Type.getArgumentCount(call.desc);
            Set<AbstractInsnNode> names =
                    arguments == 0 ? Set.of(call) : jdk.operandsOf(caller).sources(call, arguments - 1);
            names.forEach(name -> noteProperty(caller, name));
        } else if (call.owner.equals(STATIC_PROPERTIES)) {
            Stream.of(jdk.codeOf(called).instructions.toArray())
                    .filter(FieldInsnNode.class::isInstance)
                    .forEach(read -> noteStaticProperty(caller, (FieldInsnNode) read));
        } else if (!addresses.visit(caller, call, called)) {
            int opcode = call.getOpcode();
            visitUse(caller, call.owner, called, opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE);
        }
    }

    private void visitDynamic(Method caller, InvokeDynamicInsnNode dynamic) {
        if (dynamic.bsm.getOwner().endsWith("/ObjectMethods") && !dynamic.name.equals("equals")) {
            addresses.ask(
                    caller,
                    dynamic.name,
                    caller.owner().recordComponents.stream()
                            .map(component -> Type.getType(component.descriptor))
                            .toList());
        } else if (dynamic.bsm.getOwner().endsWith("/StringConcatFactory")) {
            addresses.ask(caller, "toString", List.of(Type.getArgumentTypes(dynamic.desc)));
        }
        for (Object argument : dynamic.bsmArgs) {
            if (argument instanceof Handle handle && handle.getTag() >= Opcodes.H_INVOKEVIRTUAL) {
                if (Addresses.isQuestion(handle.getName(), handle.getDesc())) {
                    addresses.ask(caller, handle.getName(), List.of(Type.getObjectType(handle.getOwner())));
                } else {
                    visitUse(
                            caller,
                            handle.getOwner(),
                            hierarchy.resolve(handle.getOwner(), handle.getName(), handle.getDesc()),
                            true);
                }
            }
        }
    }

    /** Visits a call, or a method reference. */
    private void visitUse(Method caller, String receiver, Method called, boolean dispatches) {
        String member = Hazard.nameOf(called);
        if (MAKES_A_TABLE.matcher(member).matches() && !caller.owner().equals(called.owner())) {
            sightings.add(Kind.TABLE, caller);
        }
        if (READS_THE_HOST.matcher(member).matches()) {
            sightings.add(Kind.HOST, caller);
        } else if (verdicts.isOutside(called.owner().name)) {
            sightings.add(Kind.EXIT, called.owner().name, caller);
        } else {
            follow(caller, receiver, called, dispatches && called.isVirtual());
        }
    }

    private void follow(Method caller, String receiver, Method called, boolean dispatches) {
        if (dispatches) {
            reach.callVirtual(caller, receiver, called);
        } else {
            reach.call(caller, called);
        }
    }

    private void noteProperty(Method reader, AbstractInsnNode name) {
        String subject = name instanceof LdcInsnNode literal ? (String) literal.cst : Hazard.nameOf(reader);
        sightings.add(Kind.PROPERTY, subject, reader);
    }

    /** Each of the fields is assigned in one statement, whose first literal is the property's name. */
    private void noteStaticProperty(Method reader, FieldInsnNode field) {
        AbstractInsnNode name = null;
        for (AbstractInsnNode at : jdk.codeOf(hierarchy.resolve(STATIC_PROPERTIES, "<clinit>", "()V")).instructions) {
            if (at instanceof LdcInsnNode literal && name == null && !literal.cst.equals("")) {
                name = at;
            } else if (at instanceof FieldInsnNode assigned && at.getOpcode() == Opcodes.PUTSTATIC) {
                if (assigned.name.equals(field.name)) {
                    noteProperty(reader, name);
                }
                name = null;
            }
        }
    }
}
