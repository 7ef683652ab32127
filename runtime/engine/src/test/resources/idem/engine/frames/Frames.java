package programs;

import idem.engine.frames.Probe;
import java.util.List;

class Frames {
    static class DeadAndLive implements Case {
        public Object run(Probe p) {
            String dead = "dead", live = "live", overwritten = "overwritten", handler = "for the handler";
            p.note(dead);
            p.note(overwritten);
            try {
                // A test expects the next line to be line 14.
                p.later(1).get();
            } catch (RuntimeException e) {
                return handler;
            }
            overwritten = "anew";
            return live + overwritten;
        }
    }

    static class WaitsInForEach implements Case {
        public Object run(Probe p) {
            List.of(p.later(1)).forEach(future -> future.get());
            return "done";
        }
    }

    static class WaitsThenLoops implements Case {
        public Object run(Probe p) {
            p.later(1).get();
            for (int i = 0; i < 3; i++) {
                p.note(i);
            }
            return "done";
        }
    }

    static class Serves implements Case {
        public Object run(Probe p) {
            p.note("before");
            idem.api.Idem.serve(new idem.api.Sender(7));
            return "after";
        }
    }

    static class Deep implements Case {
        public Object run(Probe p) {
            return depth(100);
        }
    }

    static class VeryDeep implements Case {
        public Object run(Probe p) {
            return depth(300_000);
        }
    }

    static int depth(int n) {
        return n == 0 ? 0 : 1 + depth(n - 1);
    }

    static class Bottomless implements Case {
        int descend(Probe p, int depth) { if (depth % 1000 == 0) p.later(0).get(); return descend(p, depth + 1) + 1; }
        public Object run(Probe p) { return descend(p, 0); }
    }
}
