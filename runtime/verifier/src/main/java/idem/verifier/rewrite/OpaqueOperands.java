package idem.verifier.rewrite;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Hides patterns of integer arithmetic that C2, the optimizing compiler of Java 25, gets wrong, and for which it has no
 * flag. Each is broken by adding {@link idem.verifier.runtime.Opaque a zero that it can't see} to one value.
 *
 * <ul>
 *   <li><b>Comparisons.</b> C2 merges neighbouring tests of {@code (a, b)} and {@code (b, a)} even if only one is signed
 *       (JDK-8385157), and makes unsigned tests out of signed ones. With zero added on the right, the tests are of
 *       {@code (a, b + 0)} and {@code (b, a + 0)}, which are no such pair.
 *   <li><b>Truncated counters.</b> C2 drops the truncation from {@code i = (i + 1) & 0x7fff}, {@code (short) (i + 1)} and
 *       {@code (i + 1) << 8 >> 8} if it believes that a loop's counter can't wrap, which it misjudges in three ways
 *       (JDK-8386591, JDK-8385855, JDK-8386830). With zero added, the counter has no constant step.
 *   <li><b>Products.</b> In vectors, C2 multiplies only the low halves of two longs that it sees to fit 32 bits, and takes
 *       {@code x & c} for such a factor whenever the constant is negative (JDK-8384963).
 * </ul>
 *
 * <p>C2 finds these patterns after inlining and folding constants, so an operand that is not a literal may be anything.
 */
public final class OpaqueOperands {
    private static final String OPAQUE = Substitutes.RUNTIME + "Opaque";
    private static final int COUNTER_MASK = 0x7fff;

    private static final Set<String> NUMBER_CLASSES =
            Set.of("java/lang/Integer", "java/lang/Long", "java/lang/Number", "java/lang/Math", "java/lang/StrictMath");

    /** C2 can undo none of these, as it can a cast of an int to a double and back. */
    private static final Set<Integer> FINAL_USES = Set.of(Opcodes.I2B, Opcodes.I2F, Opcodes.L2F, Opcodes.L2D);

    private final InsnList code;

    /** C2 optimizes a loop only if its bound stays the same, which it can't tell of a zero that any call might change. */
    private final Set<AbstractInsnNode> loopTests = new HashSet<>();

    private OpaqueOperands(InsnList code) {
        this.code = code;
    }

    public static void addTo(MethodNode method) {
        var operands = new OpaqueOperands(method.instructions);
        AbstractInsnNode[] instructions = method.instructions.toArray();
        for (AbstractInsnNode instruction : instructions) {
            operands.noteIfLoop(instruction);
        }
        for (AbstractInsnNode instruction : instructions) {
            operands.rewrite(instruction);
        }
    }

    /** A loop's test is its jump back if that compares two values, or else the first such comparison that leaves it. */
    private void noteIfLoop(AbstractInsnNode instruction) {
        if (!(instruction instanceof JumpInsnNode back) || code.indexOf(back.label) > code.indexOf(back)) {
            return;
        }
        AbstractInsnNode test = comparisonOf(back);
        for (AbstractInsnNode at = back.label; test == null && !at.equals(back); at = at.getNext()) {
            if (at instanceof JumpInsnNode exit && code.indexOf(exit.label) > code.indexOf(back)) {
                test = comparisonOf(exit);
            }
        }
        if (test != null) {
            loopTests.add(test);
        }
    }

    private static @Nullable AbstractInsnNode comparisonOf(JumpInsnNode jump) {
        if (comparesInts(jump)) {
            return jump;
        }
        AbstractInsnNode previous = jump.getPrevious();
        return previous != null && previous.getOpcode() == Opcodes.LCMP ? previous : null;
    }

    private static boolean comparesInts(AbstractInsnNode instruction) {
        return instruction.getOpcode() >= Opcodes.IF_ICMPEQ && instruction.getOpcode() <= Opcodes.IF_ICMPLE;
    }

    private void rewrite(AbstractInsnNode instruction) {
        if (comparesInts(instruction)) {
            boolean needsZero = needsZeroToCompare(instruction);
            mirror((JumpInsnNode) instruction);
            if (needsZero) {
                addIntZero(instruction);
            }
            return;
        }
        switch (instruction.getOpcode()) {
            case Opcodes.LCMP -> {
                if (needsZeroToCompare(instruction)) {
                    addLongZero(instruction);
                }
            }
            case Opcodes.INVOKESTATIC, Opcodes.INVOKEVIRTUAL -> rewriteCall((MethodInsnNode) instruction);
            case Opcodes.LMUL -> {
                if (literal(instruction.getPrevious()) == null) {
                    addLongZero(instruction);
                }
            }
            // Added to the result, the zero would make a loop that stores shorts ten times as slow.
            case Opcodes.I2S -> addIntZero(instruction);
            case Opcodes.IAND, Opcodes.IREM, Opcodes.ISHR, Opcodes.IUSHR -> {
                if (mayTruncateCounter(instruction.getOpcode(), instruction)) {
                    addIntZero(instruction.getNext());
                }
            }
            case Opcodes.LAND, Opcodes.LREM, Opcodes.LUSHR -> {
                if (mayTruncateCounter(instruction.getOpcode(), instruction)) {
                    addLongZero(instruction.getNext());
                }
            }
            default -> {}
        }
    }

    /** C2 moves a constant to the right of every test, so two tests against one are never in opposite orders. */
    private boolean needsZeroToCompare(AbstractInsnNode comparison) {
        AbstractInsnNode right = comparison.getPrevious();
        boolean hasLiteral = literal(right) != null
                || ((right.getOpcode() == Opcodes.ILOAD || right.getOpcode() == Opcodes.LLOAD)
                        && literal(right.getPrevious()) != null);
        return !hasLiteral && !loopTests.contains(comparison);
    }

    /**
     * Turns {@code a > b} into {@code b < a}, unless {@code b} is a literal. C2 folds two tests of one left operand into a
     * test against the size of their range, which overflows if that is every int (JDK-8346420). Only a range that includes
     * its upper bound can be so large, and with no {@code >} or {@code <=} there is none.
     */
    private void mirror(JumpInsnNode jump) {
        boolean isGreater = jump.getOpcode() == Opcodes.IF_ICMPGT;
        if ((isGreater || jump.getOpcode() == Opcodes.IF_ICMPLE) && literal(jump.getPrevious()) == null) {
            code.insertBefore(jump, new InsnNode(Opcodes.SWAP));
            jump.setOpcode(isGreater ? Opcodes.IF_ICMPLT : Opcodes.IF_ICMPGE);
        }
    }

    /** These methods of the JDK's are inlined, and are then as good as the program's own arithmetic. */
    private void rewriteCall(MethodInsnNode call) {
        if (!NUMBER_CLASSES.contains(call.owner)) {
            return;
        }
        switch (call.name) {
            case "compare", "compareUnsigned" -> {
                if (literal(call.getPrevious()) == null) {
                    addZero(call.desc.startsWith("(JJ)"), call);
                }
            }
            case "floorMod", "ceilMod", "remainderUnsigned" -> {
                if (mayTruncateCounter(Opcodes.IREM, call)) {
                    addZero(call.desc.endsWith(")J"), call.getNext());
                }
            }
            // A rotation of a value whose low bits are zero is an unsigned shift.
            case "rotateLeft", "rotateRight" -> {
                boolean isLong = call.desc.endsWith(")J");
                Number distance = literal(call.getPrevious());
                int sign = call.name.equals("rotateLeft") ? -1 : 1;
                if (!isUsedUp(call) && (distance == null || leavesACounter(isLong, sign * distance.intValue()))) {
                    addZero(isLong, call.getNext());
                }
            }
            case "divideUnsigned", "shortValue" -> addZero(call.desc.endsWith(")J"), call.getNext());
            default -> {}
        }
    }

    /** C2 makes a mask of a remainder, of two masks, and of shifts to the left and back, also by way of longs. */
    private static boolean mayTruncateCounter(int opcode, AbstractInsnNode operation) {
        if (isUsedUp(operation)) {
            return false;
        }
        Number right = literal(operation.getPrevious());
        if (right == null) {
            return true;
        }
        return switch (opcode) {
            case Opcodes.IAND, Opcodes.LAND -> (right.intValue() & 0xffff) == COUNTER_MASK;
            case Opcodes.IREM, Opcodes.LREM -> Math.abs(right.longValue()) == COUNTER_MASK + 1;
            case Opcodes.IUSHR, Opcodes.LUSHR -> leavesACounter(opcode == Opcodes.LUSHR, right.intValue());
            default -> Set.of(Byte.SIZE, Short.SIZE).contains(right.intValue() & (Integer.SIZE - 1));
        };
    }

    /** C2 joins unsigned shifts, so any that leaves enough bits may be a part of the one back. */
    private static boolean leavesACounter(boolean isLong, int distance) {
        long kept = isLong ? -1L >>> distance : Integer.toUnsignedLong(-1 >>> distance);
        return Long.compareUnsigned(kept, COUNTER_MASK) >= 0;
    }

    /** An index, or a value that is at once tested, mixed with itself, rounded or cut shorter, does not become the counter. */
    private static boolean isUsedUp(AbstractInsnNode operation) {
        AbstractInsnNode next = operation.getNext();
        if (literal(next) instanceof Integer mask && next.getNext().getOpcode() == Opcodes.IAND) {
            return mask >= 0 && mask < COUNTER_MASK;
        }
        int opcode = next.getOpcode();
        return FINAL_USES.contains(opcode)
                || ((opcode == Opcodes.IXOR || opcode == Opcodes.LXOR) && isMixedWithItsOperand(operation))
                || (opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD)
                || (opcode >= Opcodes.IFEQ && opcode <= Opcodes.IFLE);
    }

    /** As in a hash's {@code x ^ x >>> 16}. Any other partner of an exclusive or may turn out to be zero. */
    private static boolean isMixedWithItsOperand(AbstractInsnNode operation) {
        AbstractInsnNode distance = operation.getPrevious();
        return (operation.getOpcode() == Opcodes.IUSHR || operation.getOpcode() == Opcodes.LUSHR)
                && literal(distance) != null
                && distance.getPrevious() instanceof VarInsnNode operand
                && operand.getPrevious() instanceof VarInsnNode partner
                && (operand.getOpcode() == Opcodes.ILOAD || operand.getOpcode() == Opcodes.LLOAD)
                && partner.getOpcode() == operand.getOpcode()
                && partner.var == operand.var;
    }

    private static @Nullable Number literal(@Nullable AbstractInsnNode instruction) {
        return switch (instruction) {
            case LdcInsnNode constant when constant.cst instanceof Number number -> number;
            case IntInsnNode push when push.getOpcode() != Opcodes.NEWARRAY -> push.operand;
            case InsnNode small
            when small.getOpcode() >= Opcodes.ICONST_M1 && small.getOpcode() <= Opcodes.ICONST_5 ->
                small.getOpcode() - Opcodes.ICONST_0;
            case InsnNode small
            when small.getOpcode() == Opcodes.LCONST_0 || small.getOpcode() == Opcodes.LCONST_1 ->
                small.getOpcode() - Opcodes.LCONST_0;
            case null, default -> null;
        };
    }

    /** Adds zero to what is on top of the stack just before {@code next}. */
    private void addZero(boolean isLong, AbstractInsnNode next) {
        if (isLong) {
            addLongZero(next);
        } else {
            addIntZero(next);
        }
    }

    private void addIntZero(AbstractInsnNode next) {
        code.insertBefore(next, new FieldInsnNode(Opcodes.GETSTATIC, OPAQUE, "intZero", "I"));
        code.insertBefore(next, new InsnNode(Opcodes.IADD));
    }

    private void addLongZero(AbstractInsnNode next) {
        code.insertBefore(next, new FieldInsnNode(Opcodes.GETSTATIC, OPAQUE, "longZero", "J"));
        code.insertBefore(next, new InsnNode(Opcodes.LADD));
    }
}
