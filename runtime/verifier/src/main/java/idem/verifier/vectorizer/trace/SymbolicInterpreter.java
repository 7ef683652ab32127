package idem.verifier.vectorizer.trace;

import static idem.verifier.vectorizer.ir.Operation.EQUAL;
import static idem.verifier.vectorizer.ir.Operation.INSTANCE_OF;
import static idem.verifier.vectorizer.ir.Operation.NOT;
import static idem.verifier.vectorizer.ir.Operation.STATIC;

import idem.verifier.vectorizer.ir.FieldName;
import idem.verifier.vectorizer.ir.Graph;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.NotVectorizable;
import idem.verifier.vectorizer.trace.Symbol.Comparison;
import idem.verifier.vectorizer.trace.Symbol.Computed;
import idem.verifier.vectorizer.trace.Symbol.Unknown;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Interpreter;

/** Traces the instructions that do not jump, in one state. */
final class SymbolicInterpreter extends Interpreter<Symbol> {
    private static final String OPAQUE = "idem/verifier/runtime/Opaque";

    /** From {@code ICONST_M1} on. */
    private static final List<Number> SHORT_CONSTANTS = List.of(-1, 0, 1, 2, 3, 4, 5, 0L, 1L, 0f, 1f, 2f, 0.0, 1.0);

    private final Walker walker;
    private final Graph graph;
    private final Heap heap;
    private final State state;
    private final Effects effects;

    SymbolicInterpreter(Walker walker, State state, Effects effects) {
        super(Opcodes.ASM9);
        this.walker = walker;
        this.graph = walker.graph;
        this.heap = walker.heap;
        this.state = state;
        this.effects = effects;
    }

    void execute(AbstractInsnNode instruction) {
        try {
            state.frame.execute(instruction, this);
        } catch (AnalyzerException e) {
            throw new NotVectorizable("its code does not verify");
        }
    }

    @Override
    public Symbol newOperation(AbstractInsnNode instruction) {
        return switch (instruction.getOpcode()) {
            case Opcodes.ACONST_NULL -> heap.nullConstant();
            case Opcodes.BIPUSH, Opcodes.SIPUSH -> constant(((IntInsnNode) instruction).operand);
            case Opcodes.LDC -> constant(((LdcInsnNode) instruction).cst);
            case Opcodes.GETSTATIC -> getStatic((FieldInsnNode) instruction);
            case Opcodes.NEW -> heap.allocate(typeIn(instruction));
            default -> constant(SHORT_CONSTANTS.get(instruction.getOpcode() - Opcodes.ICONST_M1));
        };
    }

    @Override
    public Symbol unaryOperation(AbstractInsnNode instruction, Symbol value) {
        return switch (instruction.getOpcode()) {
            case Opcodes.IINC ->
                walker.arithmetic.binary(Opcodes.IADD, value.node(), graph.constant(((IincInsnNode) instruction).incr));
            case Opcodes.GETFIELD -> heap.getField(value, fieldIn(instruction), state, effects);
            case Opcodes.ARRAYLENGTH -> new Computed(Type.INT_TYPE, heap.length(value, state, effects));
            case Opcodes.CHECKCAST -> cast(value, typeIn(instruction));
            case Opcodes.INSTANCEOF -> walker.arithmetic.zeroOrOne(isInstance(value, typeIn(instruction)));
            case Opcodes.PUTSTATIC -> throw new NotVectorizable("it sets a static field");
            case Opcodes.NEWARRAY, Opcodes.ANEWARRAY -> throw new NotVectorizable("it makes an array");
            case Opcodes.MONITORENTER, Opcodes.MONITOREXIT -> throw new NotVectorizable("it takes a lock");
            default -> walker.arithmetic.unary(instruction.getOpcode(), value.node());
        };
    }

    @Override
    public Symbol binaryOperation(AbstractInsnNode instruction, Symbol first, Symbol second) {
        int opcode = instruction.getOpcode();
        if (opcode <= Opcodes.SALOAD) {
            return heap.load(first, second.node(), state, effects);
        }
        return switch (opcode) {
            case Opcodes.PUTFIELD -> {
                heap.putField(first, fieldIn(instruction), second, state, effects);
                yield Unknown.VALUE;
            }
            case Opcodes.LCMP -> new Comparison(first.node(), second.node(), 0);
            case Opcodes.FCMPL, Opcodes.DCMPL -> new Comparison(first.node(), second.node(), -1);
            case Opcodes.FCMPG, Opcodes.DCMPG -> new Comparison(first.node(), second.node(), 1);
            case Opcodes.IDIV, Opcodes.LDIV, Opcodes.IREM, Opcodes.LREM -> {
                effects.stopIf(graph.apply(EQUAL, second.node(), 0), state);
                yield walker.arithmetic.binary(opcode, first.node(), second.node());
            }
            default ->
                opcode == Opcodes.IADD && second.node().isConstant(0)
                        ? first
                        : walker.arithmetic.binary(opcode, first.node(), second.node());
        };
    }

    @Override
    public Symbol ternaryOperation(AbstractInsnNode instruction, Symbol array, Symbol index, Symbol value) {
        heap.store(array, index.node(), value, state, effects);
        return Unknown.VALUE;
    }

    @Override
    public Symbol naryOperation(AbstractInsnNode instruction, List<? extends Symbol> values) {
        return switch (instruction.getOpcode()) {
            case Opcodes.MULTIANEWARRAY -> throw new NotVectorizable("it makes an array");
            case Opcodes.INVOKEDYNAMIC -> throw new NotVectorizable("it joins strings, or switches on an object");
            default -> new Calls(walker, state, effects).trace((MethodInsnNode) instruction, values);
        };
    }

    @Override
    public Symbol newValue(@Nullable Type type) {
        return Unknown.VALUE;
    }

    @Override
    public Symbol copyOperation(AbstractInsnNode instruction, Symbol value) {
        if (value.equals(Unknown.VALUE)) {
            throw new NotVectorizable("it chooses between objects, or passes one from iteration to iteration");
        }
        return value;
    }

    @Override
    public void returnOperation(AbstractInsnNode instruction, Symbol value, Symbol expected) {
        throw new IllegalStateException("the walker follows returns itself");
    }

    @Override
    public Symbol merge(Symbol first, Symbol second) {
        throw new IllegalStateException("states are merged by their paths");
    }

    private Symbol constant(Object value) {
        return switch (value) {
            case Integer number -> new Computed(Type.INT_TYPE, graph.constant(number));
            case Long number -> new Computed(Type.LONG_TYPE, graph.constant(number));
            case Float number -> new Computed(Type.FLOAT_TYPE, graph.doubleConstant(number));
            case Double number -> new Computed(Type.DOUBLE_TYPE, graph.doubleConstant(number));
            case Type type -> new Symbol.ClassLiteral(type);
            default -> throw new NotVectorizable("it uses a string");
        };
    }

    private Symbol getStatic(FieldInsnNode read) {
        Type type = Type.getType(read.desc);
        return new Computed(
                type,
                read.owner.equals(OPAQUE)
                        ? graph.constant(0)
                        : graph.node(STATIC, Kind.of(type), 0, fieldIn(read).symbol(), List.of()));
    }

    /** Null passes a cast, but is left to the program's own loop too. */
    private Symbol cast(Symbol object, Type type) {
        effects.stopIfUnfit(graph.apply(NOT, isInstance(object, type)), state);
        return object instanceof Computed ? new Computed(type, object.node()) : object;
    }

    private Node isInstance(Symbol object, Type type) {
        String name = type.getInternalName();
        String declared = object.type().getInternalName();
        boolean areClasses = type.getSort() == Type.OBJECT && object.type().getSort() == Type.OBJECT;
        if (areClasses && walker.methods.isSubtype(declared, name)) {
            return graph.apply(NOT, heap.areSame(object, heap.nullConstant()));
        } else if (object instanceof Symbol.Temporary || (areClasses && walker.methods.isFinal(declared))) {
            return graph.constant(false);
        }
        return graph.node(INSTANCE_OF, Kind.BOOLEAN, 0, name, List.of(object.node()));
    }

    private FieldName fieldIn(AbstractInsnNode access) {
        return walker.methods.resolve((FieldInsnNode) access);
    }

    private static Type typeIn(AbstractInsnNode instruction) {
        return Type.getObjectType(((TypeInsnNode) instruction).desc);
    }
}
