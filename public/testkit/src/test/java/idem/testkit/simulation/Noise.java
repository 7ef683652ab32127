package idem.testkit.simulation;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Table;
import idem.api.Wiring;
import java.util.Random;

/** One loop appends random pieces to some results in turn, and then publishes them. */
public final class Noise implements Program {
    public static Workload of(int results, int pieces, int pieceBytes) {
        return Workload.sized(Noise.class, "results=" + results, "pieces=" + pieces, "piece_bytes=" + pieceBytes);
    }

    @Override
    public void wire(Wiring wiring) {
        long[] settings = Table.open(wiring.input(), "settings.csv").longIntegers("value");
        long results = settings[0];
        long pieces = settings[1];
        byte[] piece = new byte[(int) settings[2]];
        Publisher noise = wiring.publisher("noise-*");
        wiring.create("writer", Floods.Source.class, () -> {
                    Random random = new Random(1);
                    for (long done = 0; done < pieces; done++) {
                        random.nextBytes(piece);
                        noise.append("noise-" + done % results, piece);
                    }
                    for (long result = 0; result < results; result++) {
                        noise.publish("noise-" + result);
                    }
                })
                .start();
    }
}
