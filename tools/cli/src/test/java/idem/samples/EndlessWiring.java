package idem.samples;

import idem.api.Program;
import idem.api.Wiring;

/** Its wiring never ends. */
public final class EndlessWiring implements Program {
    @Override
    public void wire(Wiring wiring) {
        long odd = 1;
        while (odd != 0) {
            odd = odd * 3 | 1;
        }
    }
}
