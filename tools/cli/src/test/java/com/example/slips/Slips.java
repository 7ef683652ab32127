package com.example.slips;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.api.data.Pipeline;
import java.util.List;

/** Programs with settings, and with progress to report. */
public final class Slips {
    private Slips() {}

    public interface Job {
        void start();
    }

    public static final class Declared implements Program {
        @Override
        public void wire(Wiring wiring) {
            String text = List.of(
                            wiring.setting("severity", 1.0),
                            wiring.setting("years", 10),
                            wiring.setting("seed", 1L),
                            wiring.setting("net", false),
                            wiring.setting("peril", "wind"))
                    .toString();
            Publisher results = wiring.publisher("out.txt");
            wiring.create("job", Job.class, () -> results.publish("out.txt", text))
                    .start();
        }
    }

    public static final class Undeclared implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("job", Job.class, () -> {}).start();
        }
    }

    /** It never ends. One object has done its 30 steps of 100, and another 15. */
    public static final class Stuck implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("finished", Job.class, () -> Idem.progress(30, 100)).start();
            wiring.create("stuck", Job.class, () -> {
                        Idem.progress(5, 0);
                        Idem.progress(15, 0);
                        spin();
                    })
                    .start();
        }
    }

    /** It never ends either. Its first stage is done, and its second can't finish a task. */
    public static final class StuckCollection implements Program {
        @Override
        public void wire(Wiring wiring) {
            var _ = Pipeline.of(wiring)
                    .withWorkers(2)
                    .range(0, 1000)
                    .groupBy(n -> n % 500)
                    .map(_ -> spin())
                    .count();
        }
    }

    private static long spin() {
        long state = 1;
        while (state != 0) {
            state = 3 * state + 2;
        }
        return state;
    }
}
