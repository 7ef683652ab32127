package idem.samples;

import idem.api.Program;
import idem.api.Wiring;

/** Its wiring throws, with a cause, from a method that it calls. */
public final class BadRate implements Program {
    @Override
    public void wire(Wiring wiring) {
        wiring.publisher("rate-" + rate("n/a"));
    }

    private static int rate(String text) {
        try {
            return Integer.parseInt(text);
        } catch (NumberFormatException e) {
            throw new IllegalStateException("no rate", e);
        }
    }
}
