package idem.samples;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Wiring;
import java.util.List;

/** Two objects, each of which spawns a child and sends it one request. */
public final class Parents implements Program {
    public interface Runner {
        void run();
    }

    @Override
    public void wire(Wiring wiring) {
        for (String name : List.of("first", "second")) {
            wiring.create(
                            name,
                            Runner.class,
                            () -> Idem.spawn(Runner.class, (Integer _) -> () -> {}, 0)
                                    .run())
                    .run();
        }
    }
}
