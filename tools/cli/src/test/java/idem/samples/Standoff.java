package idem.samples;

import idem.api.Csv;
import idem.api.Future;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** A caller has a quiet sender release the merge that it has asked. With any setting, it first waits for the answer, and so for ever. */
public final class Standoff implements Program {
    public interface Step {
        void take();
    }

    public interface Desk extends Merged {
        Future<Long> ask(long key);
    }

    @Override
    public void wire(Wiring wiring) {
        boolean waitsFirst =
                Csv.open(wiring.input(), "settings.csv", "key", "value").next();
        Desk desk = wiring.create("desk", Desk.class, key -> Future.of(key));
        Step quiet = wiring.create("quiet", Step.class, () -> desk.close());
        Publisher out = wiring.publisher("answer");
        wiring.create("caller", Step.class, () -> {
                    Future<Long> answer = desk.ask(1);
                    if (waitsFirst) {
                        var _ = answer.get();
                    }
                    quiet.take();
                    out.publish("answer", answer.get().toString());
                })
                .take();
    }
}
