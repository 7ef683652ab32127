package idem.verifier.vectorizer.trace;

import static idem.verifier.vectorizer.ir.Operation.ABS;
import static idem.verifier.vectorizer.ir.Operation.CEIL;
import static idem.verifier.vectorizer.ir.Operation.FLOOR;
import static idem.verifier.vectorizer.ir.Operation.FMA;
import static idem.verifier.vectorizer.ir.Operation.FROM_BITS;
import static idem.verifier.vectorizer.ir.Operation.HAS_CLASS;
import static idem.verifier.vectorizer.ir.Operation.LOOP;
import static idem.verifier.vectorizer.ir.Operation.MAX;
import static idem.verifier.vectorizer.ir.Operation.MIN;
import static idem.verifier.vectorizer.ir.Operation.NOT;
import static idem.verifier.vectorizer.ir.Operation.OWN_STATIC;
import static idem.verifier.vectorizer.ir.Operation.PHI;
import static idem.verifier.vectorizer.ir.Operation.RESULT;
import static idem.verifier.vectorizer.ir.Operation.RINT;
import static idem.verifier.vectorizer.ir.Operation.SQRT;
import static idem.verifier.vectorizer.ir.Operation.TO_BITS;

import idem.verifier.classes.Hierarchy;
import idem.verifier.vectorizer.ir.FieldName;
import idem.verifier.vectorizer.ir.Graph;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.NotVectorizable;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.trace.Symbol.Computed;
import idem.verifier.vectorizer.trace.Symbol.Unknown;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Traces a call, either as an operation of its own or by entering the method. */
record Calls(Walker walker, State state, Effects effects) {
    private static final String STRICT_MATH = "java/lang/StrictMath";
    private static final String ATOMIC_LONG = "java/util/concurrent/atomic/AtomicLong";
    private static final String RUNTIME = "idem/verifier/runtime/";

    private static final Map<String, Operation> INSTRUCTIONS = Map.ofEntries(
            Map.entry("abs(D)D", ABS),
            Map.entry("abs(F)F", ABS),
            Map.entry("min(DD)D", MIN),
            Map.entry("min(FF)F", MIN),
            Map.entry("max(DD)D", MAX),
            Map.entry("max(FF)F", MAX),
            Map.entry("sqrt(D)D", SQRT),
            Map.entry("floor(D)D", FLOOR),
            Map.entry("ceil(D)D", CEIL),
            Map.entry("rint(D)D", RINT),
            Map.entry("fma(DDD)D", FMA));

    private static final Set<String> ELEMENTARY_FUNCTIONS = Set.of("exp", "log", "pow");
    private static final Set<String> CIRCULAR_FUNCTIONS = Set.of("sin", "cos", "tan");

    Symbol trace(MethodInsnNode call, List<? extends Symbol> arguments) {
        try {
            Symbol result = isMath(call.owner) ? math(call, arguments) : intrinsic(call, arguments);
            return result != null ? result : enter(call, arguments);
        } catch (NotVectorizable inside) {
            // A user can do nothing about the inside of the platform's code.
            throw Hierarchy.isPlatform(call.owner) && !call.itf && !walker.isExhausted()
                    ? Methods.refusal(call)
                    : inside;
        }
    }

    private static boolean isMath(String type) {
        return type.equals(STRICT_MATH) || type.equals("java/lang/Math");
    }

    private @Nullable Symbol math(MethodInsnNode call, List<? extends Symbol> arguments) {
        Operation instruction = INSTRUCTIONS.get(call.name + call.desc);
        if (instruction != null) {
            return apply(instruction, call, arguments);
        } else if (CIRCULAR_FUNCTIONS.contains(call.name)) {
            Symbol angle = arguments.getFirst();
            Symbol isThorough = walker.arithmetic.zeroOrOne(walker.graph.constant(walker.isThorough(angle.node())));
            return costly(
                    new MethodInsnNode(call.getOpcode(), Methods.FUNCTIONS, call.name, "(DZ)D"),
                    List.of(angle, isThorough));
        }
        return ELEMENTARY_FUNCTIONS.contains(call.name)
                ? costly(new MethodInsnNode(call.getOpcode(), Methods.FUNCTIONS, call.name, call.desc), arguments)
                : null;
    }

    private @Nullable Symbol intrinsic(MethodInsnNode call, List<? extends Symbol> arguments) {
        return switch (call.owner + '.' + call.name) {
            case "java/lang/Double.longBitsToDouble" -> apply(FROM_BITS, call, arguments);
            // Only the JDK's code can call these two, and lets nothing but another NaN depend on which NaN it has.
            case "java/lang/Double.doubleToRawLongBits" -> apply(TO_BITS, call, arguments);
            case "java/lang/Float.floatToRawIntBits" -> apply(Operation.FLOAT_TO_BITS, call, arguments);
            case "java/lang/Float.intBitsToFloat" -> apply(Operation.FLOAT_FROM_BITS, call, arguments);
            case "java/lang/Object.getClass" ->
                arguments.getFirst() instanceof Symbol.Temporary made ? new Symbol.ClassLiteral(made.type()) : null;
            case ATOMIC_LONG + ".compareAndSet" -> compareAndSet(arguments);
            case RUNTIME + "Ziggurat.gaussian", RUNTIME + "Ziggurat.exponential" ->
                draw(call.name, arguments.getFirst());
            case RUNTIME + "Allocations.use" -> Unknown.VALUE;
            // No kernel runs while classes are initialized.
            case RUNTIME + "Constants.identityAtBirth" -> new Computed(Type.INT_TYPE, walker.graph.constant(0));
            case RUNTIME + "StaticField.read" -> arguments.size() == 2 ? readOwnStatic(call, arguments) : null;

            case RUNTIME + "Identities.same" -> same(arguments.get(0), arguments.get(1));
            default ->
                call.owner.startsWith("java/lang/FdLibm$") && call.name.equals("compute")
                        ? costly(call, arguments)
                        : null;
        };
    }

    /** A program's {@code ==} compares many of the JDK's objects by value, but never its own. */
    private @Nullable Symbol same(Symbol left, Symbol right) {
        return walker.methods.isProgramClass(left.type().getInternalName())
                ? walker.arithmetic.zeroOrOne(walker.heap.areSame(left, right))
                : null;
    }

    private Symbol apply(Operation operation, MethodInsnNode call, List<? extends Symbol> arguments) {
        Node[] operands = arguments.stream().map(Symbol::node).toArray(Node[]::new);
        return new Computed(Type.getReturnType(call.desc), walker.graph.apply(operation, operands));
    }

    /** A read may give the object its copy, and so counts even if nothing needs its value. */
    private Symbol readOwnStatic(MethodInsnNode call, List<? extends Symbol> arguments) {
        Symbol value = apply(OWN_STATIC, call, arguments);
        effects.roots().add(value.node());
        return value;
    }

    /** A ziggurat's rare paths are too long to trace, so its draws stay scalar, and only what uses them is in vectors. */
    private @Nullable Symbol draw(String distribution, Symbol generator) {
        String splittable = Methods.SPLITTABLE_RANDOM;
        String declared = generator.type().getInternalName();
        if (!walker.methods.isSubtype(splittable, declared)
                || (generator instanceof Symbol.Temporary && !declared.equals(splittable))) {
            return null;
        }
        Symbol random = declared.equals(splittable) ? generator : guessed(generator, splittable);
        var seed = new FieldName(splittable, "seed", Type.LONG_TYPE);
        var gamma = new FieldName(splittable, "gamma", Type.LONG_TYPE);
        List<Node> fields = List.of(
                walker.heap.getField(random, seed, state, effects).node(),
                walker.heap.getField(random, gamma, state, effects).node());
        Node after = walker.graph.node(Operation.DRAW, Kind.LONG, 0, distribution + "Seed", fields);
        walker.heap.putField(random, seed, new Computed(Type.LONG_TYPE, after), state, effects);
        return new Computed(Type.DOUBLE_TYPE, walker.graph.node(Operation.DRAW, Kind.DOUBLE, 0, distribution, fields));
    }

    /** Stops the kernel unless the object is of just that class. */
    private Symbol guessed(Symbol object, String type) {
        Node isAsGuessed = walker.graph.node(HAS_CLASS, Kind.BOOLEAN, 0, type, List.of(object.node()));
        effects.stopIf(walker.graph.apply(NOT, isAsGuessed), state);
        return new Computed(Type.getObjectType(type), object.node());
    }

    /** This is how a {@code Random} advances. No other thread sees an object that can change, so it never fails. */
    private @Nullable Symbol compareAndSet(List<? extends Symbol> arguments) {
        FieldName value = FieldName.ATOMIC_VALUE;
        if (!walker.heap.getField(arguments.get(0), value, state, effects).equals(arguments.get(1))) {
            return null;
        }
        walker.heap.putField(arguments.get(0), value, arguments.get(2), state, effects);
        return new Computed(Type.INT_TYPE, walker.graph.constant(1));
    }

    /** Enters a long function of doubles. Under a branch, it is skipped whenever no lane takes that branch. */
    private Symbol costly(MethodInsnNode call, List<? extends Symbol> arguments) {
        boolean isUnderBranch = state.path.stream().anyMatch(condition -> !condition.isLoop());
        boolean isInvariant =
                arguments.stream().allMatch(argument -> argument.node().isInvariant());
        if (!isUnderBranch || isInvariant) {
            Symbol result = enter(call, arguments);
            if (isInvariant && state.path.isEmpty() && !result.node().is(Operation.CONSTANT)) {
                effects.roots().add(walker.graph.apply(Operation.HOISTED, result.node()));
            }
            return result;
        }
        Graph graph = walker.graph;
        Node once = graph.open(LOOP, effects.scope(), state.condition());
        once.close(graph.constant(false));
        State inside = state.copy();
        inside.path = List.of(once);
        Effects inner = effects.inside(once);
        Symbol result = new Calls(walker, inside, inner)
                .enter(
                        call,
                        arguments.stream()
                                .map(argument -> confined(argument, once))
                                .toList());
        Node value = graph.open(PHI, once, graph.doubleConstant(0));
        value.close(result.node());
        Node stopped = graph.open(PHI, once, graph.constant(false));
        stopped.close(inner.stopped());
        effects.deferIf(graph.apply(RESULT, stopped), state);
        return new Computed(result.type(), graph.apply(RESULT, value));
    }

    /** {@return the same value, as one whose uses can't be hoisted out of the loop} */
    private Symbol confined(Symbol argument, Node loop) {
        if (argument.node().isInvariant()) {
            return argument;
        }
        Node phi = walker.graph.open(PHI, loop, argument.node());
        phi.close(phi);
        return new Computed(argument.type(), phi);
    }

    private Symbol enter(MethodInsnNode call, List<? extends Symbol> arguments) {
        Methods.Target target = walker.methods.target(call, arguments, walker.guesses);
        List<Symbol> passed = new ArrayList<>(arguments);
        if (target.receiver() != null) {
            passed.set(0, guessed(arguments.getFirst(), target.receiver()));
        } else if (call.getOpcode() != Opcodes.INVOKESTATIC) {
            walker.heap.requireNonNull(arguments.getFirst(), state, effects);
        }
        return walker.call(target.method(), passed, state, effects);
    }
}
