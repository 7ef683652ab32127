package idem.corpus;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A program's own versions of methods whose calls are rewritten. */
final class Overrides {
    private Overrides() {}

    static class Plain extends Random {
        private static final long serialVersionUID = 1;

        Plain() {
            super(1);
        }
    }

    static final class Capped extends Plain {
        private static final long serialVersionUID = 1;

        @Override
        public double nextGaussian(double mean, double deviation) {
            return Math.max(100, super.nextGaussian(mean, deviation));
        }

        @Override
        public double nextGaussian() {
            return nextGaussian(0, 1) + 1;
        }

        @Override
        public double nextExponential() {
            return Math.min(-1, super.nextExponential());
        }
    }

    public static final class OverriddenDraws extends Scenario {
        @Override
        public Object compute() {
            List<Double> draws = new ArrayList<>();
            for (Random random : List.of(new Capped(), new Plain())) {
                RandomGenerator generator = random;
                DoubleSupplier exponential = random::nextExponential;
                draws.add(Math.max(50, random.nextGaussian(0, 1)));
                draws.add(Math.max(50, generator.nextGaussian()));
                draws.add(Math.min(0, exponential.getAsDouble()));
            }
            return draws;
        }
    }

    static final class OwnParallelStream extends AbstractList<String> {
        @Override
        public String get(int index) {
            return "listed";
        }

        @Override
        public int size() {
            return 1;
        }

        @Override
        public Stream<String> parallelStream() {
            return Stream.concat(super.parallelStream(), Stream.of("in parallel"));
        }

        @Override
        public Stream<String> stream() {
            return Stream.of("in sequence");
        }
    }

    public static final class OverriddenStreams extends Scenario {
        @Override
        public Object compute() {
            List<String> words = new OwnParallelStream();
            return List.of(
                    words.parallelStream().toList(),
                    Collections.unmodifiableList(words).parallelStream().toList(),
                    words.stream().toList());
        }
    }
}
