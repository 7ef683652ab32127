package idem.examples.transpose;

import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Sizes;

/**
 * Blurs a square matrix by alternating directions. In each of {@code rounds} rounds it filters every row {@code sweeps}
 * times, transposes the whole, and publishes a checksum. The matrix is cut into {@code bands} bands of {@code rows} rows.
 */
public final class Transpose implements Program {
    public interface Band {
        void run(int rounds, int sweeps);

        /** Takes the sender's next block, which it has transposed. */
        void take(int from, double[] block);
    }

    public interface Observer extends Merged {
        void observe(int round, double sum);
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "bands", "rows", "rounds", "sweeps");
        Band[] bands = new Band[sizes.get("bands", 1, 4)];
        int rows = sizes.get("rows", 1, 40);
        Sender[] senders = new Sender[bands.length];
        for (int i = 0; i < bands.length; i++) {
            bands[i] = wiring.declare("band-" + i, Band.class);
            senders[i] = wiring.sender(bands[i]);
        }
        Observer observer =
                wiring.create("observer", Observer.class, new Checksum(wiring.publisher("round-*.txt"), bands.length));
        for (int i = 0; i < bands.length; i++) {
            wiring.define(bands[i], new BlurredBand(i, rows, bands, senders, observer));
            bands[i].run(sizes.get("rounds", 1, 5), sizes.get("sweeps", 0, 2));
        }
    }

    private static final class Checksum implements Observer {
        private final Publisher results;
        private final int bands;
        private int reported;
        private double total;

        Checksum(Publisher results, int bands) {
            this.results = results;
            this.bands = bands;
        }

        @Override
        public void observe(int round, double sum) {
            total += sum;
            if (++reported == bands) {
                results.publish(String.format("round-%06d.txt", round), total + "\n");
                reported = 0;
                total = 0;
            }
        }
    }
}
