package programs.far;

import idem.engine.frames.Probe;

/** Hands out values of a class that other packages cannot name. */
public class Far {
    static class Hidden {
        int value = 40;
    }

    protected String field = "field";

    public static Hidden make(Probe p) {
        return p.later(new Hidden()).get();
    }

    public static Hidden[] many() {
        return new Hidden[3];
    }

    public static int use(Hidden hidden, int more) {
        return hidden.value + more;
    }

    public static int count(Hidden[] many) {
        return many.length;
    }

    protected String guarded(Probe p) {
        return p.later("guarded").get();
    }
}
