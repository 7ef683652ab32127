package programs;

import idem.engine.frames.Probe;
import java.util.List;

/** Code that looks bounded but is not, or that may send, and so must poll. */
class Endless {
    static int max = Integer.MAX_VALUE;

    static long fork(int n) {
        return n == 0 ? 1 : twice(n - 1);
    }

    static long twice(int n) {
        return fork(n) + fork(n);
    }

    static void count(int n) {
        for (int i = 0; i < n; i++) {}
    }

    static class Spinner {
        Spinner() {
            while (max > 0) {}
        }
    }

    static class UpToAndIncluding implements Case {
        public Object run(Probe p) throws Exception {
            for (int i = 0; i <= max; i++) {}
            return "ended";
        }
    }

    static class StepsOverTheBound implements Case {
        public Object run(Probe p) throws Exception {
            for (int i = 0; i < max; i += 2) {}
            return "ended";
        }
    }

    static class DownToAndIncluding implements Case {
        public Object run(Probe p) throws Exception {
            for (int i = 0; i >= -max - 1; i--) {}
            return "ended";
        }
    }

    static class StepsUnderTheBound implements Case {
        public Object run(Probe p) throws Exception {
            for (int i = 1; i > -max - 1; i -= 2) {}
            return "ended";
        }
    }

    static class StepsTheWrongWay implements Case {
        public Object run(Probe p) throws Exception {
            for (int i = 0; i < max; i--) {}
            return "ended";
        }
    }

    static class TestsSomethingElse implements Case {
        public Object run(Probe p) throws Exception {
            for (int i = 0; i * 0 < max; i++) {}
            return "ended";
        }
    }

    static class ResetsItsCounter implements Case {
        public Object run(Probe p) throws Exception {
            for (int i = 0; i < 5; i++) {
                i = 0;
            }
            return "ended";
        }
    }

    static class SkipsItsStep implements Case {
        public Object run(Probe p) throws Exception {
            int i = 0;
            while (i < 5) {
                if (max < 0) {
                    i++;
                }
            }
            return "ended";
        }
    }

    static class ContinuesPastItsStep implements Case {
        public Object run(Probe p) throws Exception {
            int i = 0;
            while (i < 5) {
                if (max > 0) {
                    continue;
                }
                i++;
            }
            return "ended";
        }
    }

    static class CountsInLongs implements Case {
        public Object run(Probe p) throws Exception {
            for (long i = 0; i < Long.MAX_VALUE; i++) {}
            return "ended";
        }
    }

    static class NestsTwoCountedLoops implements Case {
        public Object run(Probe p) throws Exception {
            for (int i = 0; i < max; i++) {
                for (int j = 0; j < 9; j++) {}
            }
            return "ended";
        }
    }

    static class CallsACountedLoop implements Case {
        public Object run(Probe p) throws Exception {
            for (int i = 0; i < max; i++) {
                count(9);
            }
            return "ended";
        }
    }

    static class CallsAnInterface implements Case {
        public Object run(Probe p) throws Exception {
            List<Integer> list = List.of();
            for (int i = 0; i < max; i++) {
                list.size();
            }
            return "ended";
        }
    }

    static class Recurses implements Case {
        public Object run(Probe p) throws Exception {
            fork(200);
            return "ended";
        }
    }

    static class SpinsInAConstructor implements Case {
        public Object run(Probe p) throws Exception {
            new Spinner();
            return "ended";
        }
    }

    static class SpinsUnderTheJdk implements Case {
        public Object run(Probe p) throws Exception {
            List.of(1).forEach(one -> fork(200));
            return "ended";
        }
    }

    static class CountedButSlow implements Case {
        public Object run(Probe p) {
            double sum = 0;
            for (int i = 0; i < 1_000_000; i++) {
                sum += StrictMath.exp(StrictMath.sin(i));
            }
            return sum;
        }
    }
}
