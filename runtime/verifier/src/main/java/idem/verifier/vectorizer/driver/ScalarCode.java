package idem.verifier.vectorizer.driver;

import static idem.verifier.vectorizer.driver.KernelClass.OBJECT;
import static org.objectweb.asm.Type.DOUBLE_TYPE;
import static org.objectweb.asm.Type.FLOAT_TYPE;
import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.LONG_TYPE;
import static org.objectweb.asm.Type.getMethodDescriptor;
import static org.objectweb.asm.Type.getType;

import idem.verifier.runtime.SplittableDraws;
import idem.verifier.runtime.StaticField;
import idem.verifier.vectorizer.ir.FieldName;
import idem.verifier.vectorizer.ir.Induction;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/** Writes the bytecode for nodes, and keeps each in a local variable. */
final class ScalarCode {
    final KernelClass owner;
    final GeneratorAdapter code;

    private final Map<Node, Integer> locals = new HashMap<>();

    /** The local variable that holds the {@link idem.verifier.vectorizer.plan.Layout words}. */
    private final int words;

    ScalarCode(KernelClass owner, int words) {
        this.owner = owner;
        this.code = owner.code;
        this.words = words;
    }

    /** {@return code that knows the values computed so far, but keeps its own to itself} */
    ScalarCode nested() {
        var nested = new ScalarCode(owner, words);
        nested.locals.putAll(locals);
        return nested;
    }

    static Type typeOf(Node node) {
        return switch (node.kind()) {
            case LONG -> LONG_TYPE;
            case DOUBLE -> DOUBLE_TYPE;
            case BOOLEAN -> INT_TYPE;
            case REFERENCE -> OBJECT;
            // A sum is held as its variable is.
            case VOID -> typeOf(node.operand(0));
        };
    }

    boolean knows(Node node) {
        return node.is(Operation.CONSTANT) || locals.containsKey(node);
    }

    void load(Node node) {
        if (!node.is(Operation.CONSTANT)) {
            code.loadLocal(Objects.requireNonNull(locals.get(node)));
            return;
        }
        switch (node.kind()) {
            case LONG -> code.push(node.value());
            case DOUBLE -> code.push(Double.longBitsToDouble(node.value()));
            case BOOLEAN -> code.push(node.value() != 0);
            default -> code.visitInsn(Opcodes.ACONST_NULL);
        }
    }

    /** Pops a node's value. */
    void store(Node node) {
        code.storeLocal(locals.computeIfAbsent(node, _ -> code.newLocal(typeOf(node))));
    }

    /** Pops a node's value into a new variable, and so leaves it as it was in the code around this. */
    void shadow(Node node) {
        locals.remove(node);
        store(node);
    }

    /** Pops an induction variable's new value, which has yet to be cast to its type. */
    void storeInduction(Node variable) {
        if (Objects.requireNonNull(Induction.of(variable)).isInt()) {
            code.visitInsn(Opcodes.L2I);
            widen(INT_TYPE);
        }
        store(variable);
    }

    void loadWords() {
        code.loadLocal(words);
    }

    /** Writes a value into the word whose index the given code pushes. */
    void writeWord(Runnable index, Node node) {
        loadWords();
        index.run();
        load(node);
        if (typeOf(node).equals(DOUBLE_TYPE)) {
            owner.invokeStatic(Double.class, "doubleToRawLongBits", "(D)J");
        } else if (node.kind() == Kind.BOOLEAN) {
            code.visitInsn(Opcodes.INEG);
            code.visitInsn(Opcodes.I2L);
        }
        code.arrayStore(LONG_TYPE);
    }

    void readWord(Runnable index, Node node) {
        loadWords();
        index.run();
        code.arrayLoad(LONG_TYPE);
        if (node.kind() == Kind.DOUBLE) {
            owner.invokeStatic(Double.class, "longBitsToDouble", "(J)D");
        } else if (node.kind() == Kind.BOOLEAN) {
            code.visitInsn(Opcodes.L2I);
            code.visitInsn(Opcodes.INEG);
        }
        store(node);
    }

    /** Computes a node, and whatever it needs that is not known yet. */
    void compute(Node node) {
        if (!knows(node) && !node.is(Operation.ITERATION)) {
            node.operands().forEach(this::compute);
            push(node);
            store(node);
        }
    }

    /** Widens a value of the program's type, on the stack, to a long or a double. */
    void widen(Type type) {
        if (Kind.of(type) != Kind.REFERENCE) {
            code.cast(type, Kind.of(type) == Kind.LONG ? LONG_TYPE : DOUBLE_TYPE);
        }
    }

    /** Sets the field that a node names, in the object that is its first operand. */
    void setField(Node access, Node value) {
        owner.invoke(owner.setter(access), () -> {
            load(access.operand(0));
            load(value);
            code.cast(typeOf(value), access.variableType());
        });
    }

    /** Pushes the array and the index of a load or a store. */
    void loadElement(Node access) {
        load(access.operand(0));
        code.checkCast(arrayOf(access));
        load(access.operand(1));
        code.visitInsn(Opcodes.L2I);
    }

    void jumpIf(boolean holds, Node condition, Label target) {
        load(condition);
        code.ifZCmp(holds ? GeneratorAdapter.NE : GeneratorAdapter.EQ, target);
    }

    private void push(Node node) {
        switch (node.operation()) {
            case FIELD, STATIC, OWN_STATIC, LENGTH, LOAD, LOAD_NEXT -> pushFromHeap(node);
            case SHIFT_LEFT -> shift(node, Opcodes.LSHL);
            case SHIFT_RIGHT -> shift(node, Opcodes.LSHR);
            case SHIFT_RIGHT_UNSIGNED -> shift(node, Opcodes.LUSHR);
            case EQUAL, SAME -> compare(node, GeneratorAdapter.EQ);
            case LESS -> compare(node, GeneratorAdapter.LT);
            case AT_MOST -> compare(node, GeneratorAdapter.LE);
            case OUT_OF_BOUNDS -> test(outside -> jumpIfOutside(node.operand(0), node.operand(1), outside));
            case INSTANCE_OF -> isInstance(node.symbol(), node.operand(0));
            case HAS_CLASS -> {
                load(node.operand(0));
                owner.pushClass(node.symbol());
                owner.invokeStatic(Subroutines.class, "hasClass", "(Ljava/lang/Object;Ljava/lang/Class;)Z");
            }
            case SELECT ->
                choose(
                        target -> jumpIf(true, node.operand(0), target),
                        () -> load(node.operand(1)),
                        () -> load(node.operand(2)));
            default -> {
                node.operands().forEach(this::load);
                applyArithmetic(node);
            }
        }
    }

    private void applyArithmetic(Node node) {
        Type type = typeOf(node);
        switch (node.operation()) {
            case ADD -> code.math(GeneratorAdapter.ADD, type);
            case SUBTRACT -> code.math(GeneratorAdapter.SUB, type);
            case MULTIPLY, MULTIPLY_INTS -> code.math(GeneratorAdapter.MUL, type);
            case DIVIDE, DIVIDE_INTS ->
                owner.invokeStatic(Subroutines.class, "divide", getMethodDescriptor(type, type, type));
            case REMAINDER -> owner.invokeStatic(Subroutines.class, "remainder", getMethodDescriptor(type, type, type));
            case DRAW ->
                owner.invokeStatic(
                        SplittableDraws.class, node.symbol(), getMethodDescriptor(type, LONG_TYPE, LONG_TYPE));
            case AND -> code.math(GeneratorAdapter.AND, type);
            case OR -> code.math(GeneratorAdapter.OR, type);
            case XOR -> code.math(GeneratorAdapter.XOR, type);
            case NOT -> code.not();
            case NEGATE -> code.math(GeneratorAdapter.NEG, type);
            case ABS, SQRT, FLOOR, CEIL, RINT, MIN, MAX, FMA ->
                owner.invokeStatic(
                        Math.class,
                        node.operation().name().toLowerCase(Locale.ROOT),
                        "(" + "D".repeat(node.operands().size()) + ")D");
            case LONG_TO_INT, DOUBLE_TO_INT -> castThrough(INT_TYPE, node);
            case DOUBLE_TO_FLOAT -> castThrough(FLOAT_TYPE, node);
            case LONG_TO_DOUBLE, SMALL_TO_DOUBLE, DOUBLE_TO_LONG -> castThrough(type, node);
            case FLOAT_FROM_BITS -> {
                code.cast(LONG_TYPE, INT_TYPE);
                owner.invokeStatic(Float.class, "intBitsToFloat", "(I)F");
                widen(FLOAT_TYPE);
            }
            case FLOAT_TO_BITS -> {
                code.cast(DOUBLE_TYPE, FLOAT_TYPE);
                owner.invokeStatic(Float.class, "floatToRawIntBits", "(F)I");
                widen(INT_TYPE);
            }
            case FROM_BITS -> owner.invokeStatic(Double.class, "longBitsToDouble", "(J)D");
            case TO_BITS -> owner.invokeStatic(Double.class, "doubleToRawLongBits", "(D)J");
            default -> throw new IllegalArgumentException(node.operation() + " is not arithmetic");
        }
    }

    /** A constant count is written as a literal, so that the remedies for C2's faults can see when none is needed. */
    private void shift(Node node, int opcode) {
        load(node.operand(0));
        if (node.operand(1).is(Operation.CONSTANT)) {
            code.push((int) node.operand(1).value());
        } else {
            load(node.operand(1));
            code.visitInsn(Opcodes.L2I);
        }
        code.visitInsn(opcode);
    }

    /** A lane that is not on this path, or that has stopped, may have any object and any index. It then gets zero. */
    private void pushFromHeap(Node node) {
        switch (node.operation()) {
            case STATIC -> readField(node);
            case FIELD ->
                orZero(node, () -> readField(node), wrong -> {
                    isInstance(FieldName.of(node).owner(), node.operand(0));
                    code.ifZCmp(GeneratorAdapter.EQ, wrong);
                });
            case OWN_STATIC -> {
                node.operands().forEach(this::load);
                code.checkCast(getType(StaticField.class));
                owner.invokeStatic(
                        StaticField.class, "read", getMethodDescriptor(OBJECT, OBJECT, getType(StaticField.class)));
            }
            case LENGTH ->
                orZero(node, () -> readLength(node), wrong -> {
                    load(node.operand(0));
                    code.instanceOf(arrayOf(node));
                    code.ifZCmp(GeneratorAdapter.EQ, wrong);
                });
            case LOAD ->
                orZero(node, () -> readElement(node), wrong -> jumpIfOutside(node.operand(1), node.operand(2), wrong));
            default -> readElement(node);
        }
    }

    private void readField(Node field) {
        owner.invoke(
                owner.getter(field), () -> field.operands().stream().limit(1).forEach(this::load));
        widen(field.variableType());
    }

    private void readLength(Node length) {
        load(length.operand(0));
        code.checkCast(arrayOf(length));
        code.arrayLength();
        widen(INT_TYPE);
    }

    private void readElement(Node load) {
        loadElement(load);
        code.arrayLoad(load.elementType());
        widen(load.elementType());
    }

    private void isInstance(String type, Node object) {
        load(object);
        owner.pushClass(type);
        owner.invokeStatic(Subroutines.class, "isInstance", "(Ljava/lang/Object;Ljava/lang/Class;)Z");
    }

    private void jumpIfOutside(Node index, Node length, Label outside) {
        load(index);
        code.push(0L);
        code.ifCmp(LONG_TYPE, GeneratorAdapter.LT, outside);
        load(index);
        load(length);
        code.ifCmp(LONG_TYPE, GeneratorAdapter.GE, outside);
    }

    private void castThrough(Type type, Node cast) {
        code.cast(typeOf(cast.operand(0)), type);
        widen(type);
    }

    private void compare(Node node, int mode) {
        node.operands().forEach(this::load);
        test(holds -> code.ifCmp(typeOf(node.operand(0)), mode, holds));
    }

    private void test(Consumer<Label> jumpIfTrue) {
        choose(jumpIfTrue, () -> code.push(true), () -> code.push(false));
    }

    private void orZero(Node node, Runnable value, Consumer<Label> jumpIfWrong) {
        int zero = switch (node.kind()) {
            case LONG -> Opcodes.LCONST_0;
            case DOUBLE -> Opcodes.DCONST_0;
            default -> Opcodes.ACONST_NULL;
        };
        choose(jumpIfWrong, () -> code.visitInsn(zero), value);
    }

    private void choose(Consumer<Label> jump, Runnable ifTaken, Runnable otherwise) {
        Label taken = code.newLabel();
        Label done = code.newLabel();
        jump.accept(taken);
        otherwise.run();
        code.goTo(done);
        code.mark(taken);
        ifTaken.run();
        code.mark(done);
    }

    private static Type arrayOf(Node access) {
        return getType("[" + KernelClass.erased(access.elementType()).getDescriptor());
    }
}
