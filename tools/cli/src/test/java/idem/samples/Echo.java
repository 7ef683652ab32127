package idem.samples;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.nio.charset.StandardCharsets;

/** Publishes the name and the bytes of its first input file. Then it does what that name says, if anything. */
public final class Echo implements Program {
    public interface Voice {
        void speak();
    }

    public interface Oracle {
        Future<Integer> divide(int by);
    }

    @Override
    public void wire(Wiring wiring) {
        String name = wiring.input().files().getFirst();
        byte[] content = wiring.input().bytes(name);
        Publisher results = wiring.publisher("*.txt");
        for (int i = 0; name.equals("spin") && i < 8; i++) {
            wiring.create("spinner-" + i, Voice.class, Echo::spin).speak();
        }
        for (int i = 0; name.equals("toil") && i < 3; i++) {
            wiring.create("toiler-" + i, Voice.class, Echo::toil).speak();
        }
        for (int i = 0; name.equals("ponder") && i < 3; i++) {
            wiring.create("ponderer-" + i, Voice.class, Echo::ponderAndToil).speak();
        }
        if (name.equals("throw")) {
            var _ = wiring.create("oracle", Oracle.class, by -> Future.of(1 / by))
                    .divide(0);
        }
        wiring.create("voice", Voice.class, () -> {
                    results.publish("name.txt", name.getBytes(StandardCharsets.UTF_8));
                    results.publish("echo.txt", content);
                    if (name.equals("halt")) {
                        throw new IllegalStateException("told to\u001b halt");
                    }
                    if (name.equals("overflow")) {
                        results.publish("depth.txt", Integer.toString(descend(1)));
                    }
                })
                .speak();
    }

    private static void spin() {
        for (int odd = 1; odd != 0; ) {
            odd *= 3;
        }
    }

    /** Works for some seconds in 40 MB. */
    private static void toil() {
        toilIn(new long[5 << 20]);
    }

    private static void ponderAndToil() {
        toilIn(new long[2]);
        toil();
    }

    private static void toilIn(long[] table) {
        for (long step = 0; step < 1_500_000_000L; step++) {
            table[1] = table[1] * 0x9E3779B97F4A7C15L + (table[1] >>> 7) + step;
        }
    }

    private static int descend(int depth) {
        return depth == 0 ? 0 : 1 + descend(depth | 2);
    }
}
