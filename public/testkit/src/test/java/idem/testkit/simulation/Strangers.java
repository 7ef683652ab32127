package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.RequestFailedException;
import idem.api.Sender;
import idem.api.Wiring;
import java.util.HashMap;
import java.util.Map;

/** A desk fails each request, by waiting for a sender that it does not know. */
public final class Strangers implements Program {
    public interface Desk {
        Future<Integer> quote(String broker);
    }

    @Override
    @SuppressWarnings("NullAway")
    public void wire(Wiring wiring) {
        Map<String, Sender> brokers = new HashMap<>();
        Desk desk = wiring.create("desk", Desk.class, broker -> {
            Idem.serve(brokers.get(broker));
            return Future.of(1);
        });
        Publisher results = wiring.publisher("refused");
        wiring.create("book", Floods.Source.class, () -> {
                    int refused = 0;
                    for (int round = 0; round < 3_000; round++) {
                        try {
                            desk.quote("unknown").get();
                        } catch (RequestFailedException _) {
                            refused++;
                        }
                    }
                    results.publish("refused", Integer.toString(refused));
                })
                .start();
    }
}
