package programs;

import idem.engine.frames.Probe;
import java.io.IOException;
import java.util.List;

/** Suspensions amid every kind of control flow. */
class Control {
    static int fail(Probe p, int depth) throws IOException {
        try {
            if (p.later(depth).get() == 0) {
                throw new IOException("at the bottom");
            }
            return fail(p, depth - 1);
        } finally {
            p.note("leaving " + p.later(depth).get());
        }
    }

    static long fibonacci(int n) {
        return n < 2 ? n : fibonacci(n - 1) + fibonacci(n - 2);
    }

    static synchronized int locked(Probe p, Object lock) {
        synchronized (lock) {
            return p.later(1).get();
        }
    }

    record Resource(Probe p, String name) implements AutoCloseable {
        public void close() {
            throw new IllegalStateException(p.later(name).get());
        }
    }

    static class UncaughtCheckedException implements Case {
        public Object run(Probe p) throws Exception {
            return fail(p, 3);
        }
    }

    static class CaughtInAnOuterFrame implements Case {
        public Object run(Probe p) throws Exception {
            String kept = "kept" + p.later(1).get();
            try {
                return 5L * fail(p, 2);
            } catch (IllegalStateException wrong) {
                return "wrong handler";
            } catch (IOException e) {
                return kept + p.later(" ").get() + e.getMessage();
            } finally {
                p.note("once");
            }
        }
    }

    static class FinallyOverridesAndContinues implements Case {
        public Object run(Probe p) throws Exception {
            for (int i = 0; i < 4; i++) {
                try {
                    return fail(p, i);
                } finally {
                    if (i < 3) {
                        continue;
                    }
                    return p.later("overridden").get();
                }
            }
            return "unreached";
        }
    }

    static class HandlerSeesTheLatestValue implements Case {
        public Object run(Probe p) throws Exception {
            int step = 0;
            try {
                step = 1;
                p.later(0).get();
                step = 2;
                fail(p, 0);
                step = 3;
            } catch (IOException e) {
                return step;
            }
            return -1;
        }
    }

    static class Resources implements Case {
        public Object run(Probe p) throws Exception {
            try (var a = new Resource(p, "a"); var b = new Resource(p, "b")) {
                return fail(p, 1);
            } catch (IOException e) {
                return List.of(e.getSuppressed());
            }
        }
    }

    static class Switches implements Case {
        public Object run(Probe p) throws Exception {
            for (Object item : List.of(0, 1, 2, 1000, "a", 2.5)) {
                switch (item) {
                    case Integer n when p.later(n).get() < 5 -> {
                        switch (n) {
                            case 0: p.note(p.later("zero").get());
                            case 1: p.note(fibonacci(n + 2)); break;
                            case 2: continue;
                            default: throw new IllegalStateException();
                        }
                    }
                    case String s -> p.note(switch (p.later(s).get()) { case "a" -> fibonacci(4); default -> -1; });
                    default -> p.note(p.later(item).get());
                }
            }
            return "done";
        }
    }

    static class NestedLoops implements Case {
        public Object run(Probe p) throws Exception {
            long sum = 0;
            outer:
            for (int i = 0; i <= 5; i++) {
                int j = 0;
                do {
                    for (int k = 0; k < 10; k++) {
                        sum = sum * 31 + k;
                    }
                    if (j == 3) {
                        continue outer;
                    } else if (i == 4) {
                        break outer;
                    }
                } while (++j < i + p.later(1).get());
            }
            return sum;
        }
    }

    static class TreeRecursion implements Case {
        public Object run(Probe p) throws Exception {
            return fibonacci(12);
        }
    }

    static class Locks implements Case {
        public Object run(Probe p) throws Exception {
            int sum = locked(p, this);
            try {
                return locked(p, null);
            } catch (NullPointerException e) {
                return sum;
            }
        }
    }

    static class DivisionAfterResuming implements Case {
        public Object run(Probe p) throws Exception {
            int zero = p.later(0).get();
            return 1 / zero;
        }
    }
}
