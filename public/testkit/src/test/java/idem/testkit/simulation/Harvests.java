package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;

/** Starts many {@code tasks} whose results are large, and sends their futures to a mill, which reads each once. */
public final class Harvests implements Program {
    public interface Mill {
        void grind(Future<long[]> crop);

        Future<Long> total();
    }

    private record Field(long seed, int words) {}

    @Override
    public void wire(Wiring wiring) {
        var sizes = new Sizes(wiring.input(), "tasks", "words");
        int tasks = sizes.get("tasks", 1, 1);
        int words = sizes.get("words", 1, 1);
        Publisher results = wiring.publisher("total");
        Mill mill = wiring.create("mill", Mill.class, new Summing());
        wiring.create("farmer", Floods.Source.class, () -> {
                    for (int i = 0; i < tasks; i++) {
                        mill.grind(Idem.task(Harvests::grow, new Field(i, words)));
                    }
                    results.publish("total", Long.toString(mill.total().get()));
                })
                .start();
    }

    private static long[] grow(Field field) {
        long[] crop = new long[field.words()];
        for (int i = 0; i < crop.length; i += 512) {
            crop[i] = Scramble.mix(field.seed() + i);
        }
        return crop;
    }

    private static final class Summing implements Mill {
        private long total;

        @Override
        public void grind(Future<long[]> crop) {
            total = 31 * total + crop.get()[0];
        }

        @Override
        public Future<Long> total() {
            return Future.of(total);
        }
    }
}
