package idem.samples;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** Publishes the results that {@link Echo} does, but beside some trouble, which the name of its first input file chooses. */
public final class Crowd implements Program {
    public interface Member {
        void act();
    }

    public interface Sink {
        void put(long[] block);
    }

    @Override
    public void wire(Wiring wiring) {
        String name = wiring.input().files().getFirst();
        Publisher results = wiring.publisher("*.txt");
        if (name.equals("hoard") || name.equals("needed")) {
            wiring.create("hoarder", Member.class, () -> spinOn(new long[5 << 20]))
                    .act();
        }
        if (name.equals("overflow")) {
            wiring.create("diver", Member.class, () -> descend(1)).act();
        }
        if (name.equals("flood")) {
            Sink drain = wiring.create("drain", Sink.class, _ -> tick());
            wiring.create("flooder", Member.class, () -> flood(drain, Long.MAX_VALUE))
                    .act();
        }
        Sink sink = name.equals("flood") ? wiring.create("sink", Sink.class, _ -> tick()) : null;
        wiring.create("voice", Member.class, () -> {
                    if (name.equals("needed")) {
                        var _ = descend(1);
                    }
                    if (sink != null) {
                        flood(sink, 20);
                    }
                    if (name.equals("ponder")) {
                        Future<Long> first = Idem.task(Crowd::ponder, 1L);
                        Future<Long> second = Idem.task(Crowd::toil, 2L);
                        var _ = first.get() + second.get();
                    }
                    results.publish("echo.txt", "done");
                    results.publish("name.txt", name);
                })
                .act();
    }

    /** An object serves its own requests first, so this one never gets to another's. */
    private static void tick() {
        Idem.self(Sink.class).put(new long[0]);
    }

    private static void flood(Sink sink, long blocks) {
        for (long block = 0; block < blocks; block++) {
            sink.put(new long[500]);
        }
    }

    private static void spinOn(long[] table) {
        for (table[0] = 1; table[0] != 0; ) {
            table[0] *= 3;
        }
    }

    /** Works for some seconds in no memory, and then for a moment in 40 MB. */
    private static long ponder(long seed) {
        return seed + stir(new long[2], 3_000_000_000L) + stir(new long[5 << 20], 1_000);
    }

    private static long toil(long seed) {
        return seed + stir(new long[5 << 20], 3_000_000_000L);
    }

    private static long stir(long[] table, long steps) {
        for (long step = 0; step < steps; step++) {
            table[1] = table[1] * 0x9E3779B97F4A7C15L + (table[1] >>> 7) + step;
        }
        return table[1];
    }

    private static int descend(int depth) {
        return depth == 0 ? 0 : 1 + descend(depth | 2);
    }
}
