package catloss;

import static jdk.incubator.vector.VectorOperators.L2D;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** The sampling loop of `--lanes`, for both peers: each assessment has a lane, so each sum keeps its order. */
final class Lanes {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final int WIDTH = LONGS.length();

    /** Returns each assessment's sum over the samples, given its intensity times its fragility, and its stream. */
    static double[] sums(double[] stresses, long[] streams, int samples) {
        int padded = LONGS.loopBound(stresses.length + WIDTH - 1);
        double[] allStresses = Arrays.copyOf(stresses, padded), sums = new double[padded];
        long[] allStreams = Arrays.copyOf(streams, padded);
        for (int first = 0; first < padded; first += WIDTH) sumVector(allStresses, allStreams, samples, sums, first);
        return sums;
    }

    /** It is one method because a vector that is passed to another may become an object. */
    private static void sumVector(double[] stresses, long[] streams, int samples, double[] sums, int first) {
        DoubleVector stress = DoubleVector.fromArray(DOUBLES, stresses, first), sum = DoubleVector.zero(DOUBLES);
        LongVector stream = LongVector.fromArray(LONGS, streams, first).add(0x9E3779B97F4A7C15L);
        for (int s = 0; s < samples; s++) {
            LongVector z = stream.add(s);
            z = z.lanewise(XOR, z.lanewise(LSHR, 30)).mul(0xBF58476D1CE4E5B9L);
            z = z.lanewise(XOR, z.lanewise(LSHR, 27)).mul(0x94D049BB133111EBL);
            z = z.lanewise(XOR, z.lanewise(LSHR, 31)).lanewise(LSHR, 11);
            DoubleVector drawn;
            if (WIDTH >= 8) {
                drawn = (DoubleVector) z.convert(L2D, 0);
            } else { // before AVX-512 no instruction converts longs, so each half goes into the low bits of a double
                DoubleVector high = z.lanewise(LSHR, 32).or(Double.doubleToRawLongBits(0x1p84)).reinterpretAsDoubles();
                drawn = high.sub(0x1p84 + 0x1p52).add(z.and(0xFFFFFFFFL).or(Double.doubleToRawLongBits(0x1p52)).reinterpretAsDoubles());
            }
            DoubleVector t = stress.mul(drawn.mul(0x1p-53).add(0.5)), square = t.mul(t);
            sum = sum.add(square.div(square.add(1)));
        }
        sum.intoArray(sums, first);
    }
}
