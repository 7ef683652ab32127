package probe;

import idem.api.*;

/** Stays for good in one call of the JDK, in its wiring or in an object. */
public final class Lingering implements Program {
    interface Job {
        void run();
    }

    static boolean backtrack() {
        return "a".repeat(100).matches("(.*a){30}b");
    }

    @Override
    public void wire(Wiring w) {
        if (Kit.setting(w, "wiring") == 1) {
            backtrack();
        }
        w.create("lingerer", Job.class, Lingering::backtrack).run();
    }
}
