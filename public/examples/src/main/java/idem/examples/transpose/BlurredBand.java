package idem.examples.transpose;

import idem.api.Idem;
import idem.api.Selective;
import idem.api.Sender;
import idem.examples.common.Scramble;
import idem.examples.transpose.Transpose.Band;
import idem.examples.transpose.Transpose.Observer;
import org.jspecify.annotations.Nullable;

/** A band whose whole life is one call of {@link #run}. It makes its own rows, so the wiring stays small. */
final class BlurredBand implements Band, Selective {
    private static final double CARRIED = 0.25;

    private final int index;
    private final double[][] rows;
    private final Band[] bands;
    private final Sender[] senders;
    private final Observer observer;

    BlurredBand(int index, int rows, Band[] bands, Sender[] senders, Observer observer) {
        this.index = index;
        this.rows = new double[rows][];
        this.bands = bands;
        this.senders = senders;
        this.observer = observer;
    }

    @Override
    public void run(int rounds, int sweeps) {
        for (int row = 0; row < rows.length; row++) {
            rows[row] = noise((long) index * rows.length + row, rows.length * bands.length);
        }
        for (int round = 1; round <= rounds; round++) {
            for (double[] row : rows) {
                for (int sweep = 0; sweep < sweeps; sweep++) {
                    blur(row);
                }
            }
            for (int step = 0; step < bands.length; step++) {
                int to = (index + step) % bands.length;
                bands[to].take(index, blockFor(to));
            }
            for (int step = 0; step < bands.length; step++) {
                Idem.serve(senders[Math.floorMod(index - step, bands.length)]);
            }
            observer.observe(round, sumOfSquares(rows[round % rows.length]));
            observer.mark(round + 1L);
        }
    }

    @Override
    public void take(int from, double[] block) {
        for (int row = 0; row < rows.length; row++) {
            System.arraycopy(block, row * rows.length, rows[row], from * rows.length, rows.length);
        }
    }

    /** Blocks are served only inside {@link #run}. */
    @Override
    public @Nullable Sender nextSender() {
        return null;
    }

    private double[] blockFor(int to) {
        int side = rows.length;
        double[] block = new double[side * side];
        for (int row = 0; row < side; row++) {
            double[] values = rows[row];
            for (int column = 0; column < side; column++) {
                block[column * side + row] = values[to * side + column];
            }
        }
        return block;
    }

    private static double[] noise(long row, int length) {
        double[] values = new double[length];
        for (int column = 0; column < length; column++) {
            values[column] = (double) (Scramble.mix(row * length + column) >>> 11) * 0x1p-53;
        }
        return values;
    }

    /** A recursive filter, there and back. */
    private static void blur(double[] row) {
        double carry = row[0];
        for (int i = 0; i < row.length; i++) {
            carry = (1 - CARRIED) * row[i] + CARRIED * carry;
            row[i] = carry;
        }
        for (int i = row.length - 1; i >= 0; i--) {
            carry = (1 - CARRIED) * row[i] + CARRIED * carry;
            row[i] = carry;
        }
    }

    private static double sumOfSquares(double[] row) {
        double sum = 0;
        for (double value : row) {
            sum += value * value;
        }
        return sum;
    }
}
