package idem.samples;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.reference.Rehearsal;
import java.util.HashMap;
import java.util.Map;

/** Has a lambda, a hash table, a handler and a loop, all of which are rewritten. A test stops at the marked lines. */
public final class Debugged implements Program {
    public interface Adder {
        void addUpTo(int limit);
    }

    @Override
    public void wire(Wiring wiring) {
        int start = 100;
        Publisher results = wiring.publisher("sum"); // in the wiring
        Adder adder = wiring.create("adder", Adder.class, limit -> {
            Map<String, Integer> sums = new HashMap<>(Map.of("all", start));
            for (int term = limit; term > 0; term--) {
                try {
                    sums.merge("all", term, Math::addExact); // in a request
                } catch (ArithmeticException _) {
                    return;
                }
            }
            results.publish("sum", sums.toString());
        });
        adder.addUpTo(4);
    }

    public static void main(String[] arguments) {
        System.out.print(Rehearsal.of(Debugged.class).text("sum"));
    }
}
