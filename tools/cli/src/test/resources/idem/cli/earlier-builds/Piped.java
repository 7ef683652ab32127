package archived;

import idem.api.Program;
import idem.api.Wiring;
import idem.api.data.Deferred;
import idem.api.data.Pipeline;

/** The source of piped.jar. */
public final class Piped implements Program {
    @Override
    public void wire(Wiring wiring) {
        Pipeline data = Pipeline.of(wiring);
        Deferred<Long> sum = data.range(0, 1000).reduce(0L, Long::sum);
        data.publish(results -> results.publish("sum.txt", sum.get() + "\n"), "sum.txt");
    }
}
