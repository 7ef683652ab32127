package programs;

import idem.engine.frames.Probe;

/** Loops that end before their first poll. */
class Bounded {
    static long mix(long x) {
        return (x ^ (x >>> 30)) * 0xBF58476D1CE4E5B9L;
    }

    record Terms(int samples) {}

    static class Sampling implements Case {
        private final Terms terms = new Terms(100);

        public Object run(Probe p) {
            double sum = 0;
            for (int s = 0; s < terms.samples(); s++) {
                if (s == 7) {
                    continue;
                }
                sum += StrictMath.sqrt(Math.abs(mix(s)));
            }
            return sum;
        }
    }

    static class UpToTheLastSafeBound implements Case {
        public Object run(Probe p) {
            int max = Integer.MAX_VALUE, min = Integer.MIN_VALUE, turns = 0;
            for (int i = max - 9; i <= max - 1; i++) turns++;
            for (int i = max - 9; i < max - 2; i += 3) turns++;
            for (int i = min + 9; i >= min + 1; i--) turns++;
            for (int i = min + 9; i > min + 2; i -= 3) turns++;
            return turns;
        }
    }

    static class BothWaysOverAnArray implements Case {
        public Object run(Probe p) {
            long[] cells = new long[100];
            for (int i = cells.length - 1; i >= 0; i -= 2) {
                cells[i] = i;
            }
            for (int i = 1; i < cells.length - 1; i++) {
                cells[i] += cells[i + 1];
            }
            long sum = 0;
            for (long cell : cells) {
                sum += cell;
            }
            return sum;
        }
    }

    static class Search implements Case {
        public Object run(Probe p) {
            var random = new java.util.SplittableRandom(1);
            int draws = 0;
            while (random.nextDouble() > 0.001) {
                draws++;
            }
            return draws;
        }
    }
}
