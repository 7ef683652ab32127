package idem.samples;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** Two programs that reach exactly the same classes, and publish different results. */
public abstract class Bases implements Program {
    public interface Reporter {
        void report();
    }

    public static final class Gross extends Bases {
        @Override
        int loss() {
            return 100;
        }
    }

    public static final class Net extends Bases {
        @Override
        int loss() {
            return 60;
        }
    }

    abstract int loss();

    @Override
    public void wire(Wiring wiring) {
        String line = loss() + ", with " + (new Gross().loss() - new Net().loss()) + " ceded\n";
        Publisher results = wiring.publisher("loss.txt");
        wiring.create("reporter", Reporter.class, () -> results.publish("loss.txt", line))
                .report();
    }
}
