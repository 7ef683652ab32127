package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Assembler.RAX;
import static idem.verifier.vectorizer.x86.Assembler.RDX;
import static idem.verifier.vectorizer.x86.Assembler.RSI;
import static idem.verifier.vectorizer.x86.Opcode.VADDPD;
import static idem.verifier.vectorizer.x86.Opcode.VCMPPD;
import static idem.verifier.vectorizer.x86.Opcode.VMAXPD;
import static idem.verifier.vectorizer.x86.Opcode.VMINPD;
import static idem.verifier.vectorizer.x86.Opcode.VMULPD;
import static idem.verifier.vectorizer.x86.Opcode.VPAND;
import static idem.verifier.vectorizer.x86.Opcode.VSUBPD;

import idem.verifier.vectorizer.plan.Layout;
import idem.verifier.vectorizer.x86.Assembler.General;
import idem.verifier.vectorizer.x86.Assembler.Jump;
import idem.verifier.vectorizer.x86.Assembler.Label;
import idem.verifier.vectorizer.x86.Operand.Memory;
import idem.verifier.vectorizer.x86.Operand.Register;
import java.lang.invoke.MethodHandle;

/**
 * Adds a column of doubles in vectors, with the bits that adding them one by one would give.
 *
 * <p>All doubles between two powers of two are multiples of one ulp. So while a sum stays there, each addition rounds its
 * term to such a multiple, whatever the sum is, and those multiples can be added exactly in any order. Each lane rounds its
 * terms by adding them to the middle of the range. Only a tie depends on the sum, since it goes to the even neighbour. So
 * each lane has a twin that starts one ulp away. A tie makes both even, and from then on they are no longer one ulp apart.
 *
 * <p>The sum has stayed in its range if it would have even with all lanes as far out as the farthest ever was. A chunk
 * for which that is not so, or that has a tie or a NaN, is added one by one.
 */
public final class OrderedSum {
    /** Shorter chunks need more checks, and in longer ones each tie has more terms added one by one. */
    public static final int CHUNK = 64;

    private static final int COUNT = RSI;
    private static final int TERMS = RDX;
    private static final long SIGN_AND_EXPONENT = -1L << 52;

    private final Routine code;
    private final Assembler assembler;
    private final VectorArithmetic arithmetic;

    /** In every lane. */
    private final Register total;

    private OrderedSum(Width width) {
        code = new Routine(width);
        assembler = code.assembler;
        arithmetic = new VectorArithmetic(code);
        total = code.reservedRegister(0);
    }

    /**
     * {@return a handle that takes the words and a positive multiple of {@link #CHUNK}, and gives the new sum's bits}
     *
     * @param start the word that holds the sum so far
     * @param column the word that holds the first term
     */
    public static MethodHandle compile(int start, int column, Layout layout, Width width) {
        var sum = new OrderedSum(width);
        sum.write(start, column);
        return ExecutableMemory.link(sum.code.load(layout::reserve), 0);
    }

    private void write(int start, int column) {
        var newRange = new Label();
        var sameRange = new Label();
        var oneByOne = new Label();
        var done = new Label();
        code.scalar(() -> assembler.general(General.LEA, TERMS, Routine.word(column)));
        code.write(total, new Vector(Routine.word(start).broadcast()));

        code.bind(newRange);
        Vector base = code.binary(VPAND, code.read(total), code.constant(SIGN_AND_EXPONENT));
        code.bind(sameRange);
        addInVectors(base, oneByOne);
        nextChunk(sameRange);
        code.jump(done);

        code.bind(oneByOne);
        Vector sum = code.read(total);
        for (int term = 0; term < CHUNK; term++) {
            sum = code.binary(VADDPD, sum, new Vector(new Memory(TERMS, term * Double.BYTES).broadcast()));
        }
        code.write(total, sum);
        nextChunk(newRange);

        code.bind(done);
        code.scalar(() -> {
            assembler.moveFirstLane(RAX, total.number());
            assembler.leave();
        });
    }

    /** @param base the power of two at the range's end that is nearer to zero, with the sum's sign */
    private void addInVectors(Vector base, Label failed) {
        Vector middle = times(base, 1.5);
        Vector ulp = times(base, 0x1p-52);
        Vector sums = middle;
        Vector twins = code.binary(VADDPD, middle, ulp);
        Vector least = middle;
        Vector greatest = middle;
        for (int term = 0; term < CHUNK; term += code.width.lanes()) {
            var terms = new Vector(new Memory(TERMS, term * Double.BYTES));
            sums = code.binary(VADDPD, sums, terms);
            twins = code.binary(VADDPD, twins, terms);
            least = code.binary(VMINPD, least, sums);
            greatest = code.binary(VMAXPD, greatest, sums);
        }
        Vector sum = code.read(total);
        Vector lowest = code.binary(VADDPD, sum, times(code.binary(VSUBPD, least, middle), code.width.lanes()));
        Vector highest = code.binary(VADDPD, sum, times(code.binary(VSUBPD, greatest, middle), code.width.lanes()));
        Vector farEnd = times(base, 2);
        Vector isInRange = code.binary(
                VPAND,
                arithmetic.compare(VCMPPD, code.binary(VMINPD, base, farEnd), lowest, VectorArithmetic.LESS),
                arithmetic.compare(VCMPPD, highest, code.binary(VMAXPD, base, farEnd), VectorArithmetic.LESS));
        Vector hasNoTie = arithmetic.compare(VCMPPD, code.binary(VSUBPD, twins, sums), ulp, VectorArithmetic.EQUAL);
        code.jumpIf(true, arithmetic.not(code.binary(VPAND, isInRange, hasNoTie)), failed);

        Vector added = code.binary(VSUBPD, sums, middle);
        for (int distance = 1; distance < code.width.lanes(); distance *= 2) {
            int parts = 2 * distance;
            added = code.binary(VADDPD, added, arithmetic.permute(added, part -> part ^ parts));
        }
        code.write(total, code.binary(VADDPD, sum, added));
    }

    private Vector times(Vector x, double factor) {
        return code.binary(VMULPD, x, code.doubleConstant(factor));
    }

    private void nextChunk(Label ifAny) {
        code.scalar(() -> {
            assembler.immediate(General.ADD, new Register(TERMS), CHUNK * Double.BYTES);
            assembler.immediate(General.SUB, new Register(COUNT), CHUNK);
            assembler.jump(Jump.IF_GREATER, ifAny);
        });
    }
}
