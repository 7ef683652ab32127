package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;

/** Starts many {@code tasks} whose results are large, and sends their futures to a mill, which reads each once. The first takes {@code first} further steps, and the others {@code steps}. */
public final class Harvests implements Program {
    public interface Mill {
        void grind(Future<long[]> crop);

        Future<Long> total();
    }

    private record Field(long seed, int words, int steps) {}

    @Override
    public void wire(Wiring wiring) {
        var sizes = new Sizes(wiring.input(), "tasks", "words", "first", "steps");
        int steps = sizes.get("steps", 0, 0);
        int firstSteps = sizes.get("first", 0, steps);
        int tasks = sizes.get("tasks", 1, 1);
        int words = sizes.get("words", 1, 1);
        Publisher results = wiring.publisher("total");
        Mill mill = wiring.create("mill", Mill.class, new Summing());
        wiring.create("farmer", Floods.Source.class, () -> {
                    for (int i = 0; i < tasks; i++) {
                        mill.grind(Idem.task(Harvests::grow, new Field(i, words, i == 0 ? firstSteps : steps)));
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
        for (long step = 0; step < field.steps(); step++) {
            crop[0] = Scramble.mix(crop[0] + step);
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
