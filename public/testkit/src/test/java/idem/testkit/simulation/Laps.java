package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import java.nio.charset.StandardCharsets;

/**
 * Each lap goes from a starter through two runners to a judge, whose verdict a scribe reads from a future and publishes.
 * Beside them, a bystander computes all the time, and nobody waits for it until the end.
 */
public final class Laps implements Program {
    static final int LAPS = 40;

    private static final int BYSTANDER_TURNS = 20_000;

    public interface Starter {
        void run();
    }

    public interface Runner {
        void take(long baton);
    }

    public interface Judge extends Runner {
        Future<Long> verdict();
    }

    public interface Scribe {
        Future<Long> write(int lap, Future<Long> verdict);
    }

    @Override
    public void wire(Wiring wiring) {
        String[] rows = new String(wiring.input().bytes("settings.csv"), StandardCharsets.UTF_8).split("[,\n]", -1);
        int turns = Integer.parseInt(rows[3]);
        boolean inTask = rows[5].equals("1");
        Judge judge = wiring.declare("judge", Judge.class);
        Runner second = wiring.declare("second", Runner.class);
        Runner first = wiring.declare("first", Runner.class);
        Scribe scribe = wiring.declare("scribe", Scribe.class);
        Starter starter = wiring.declare("starter", Starter.class);
        Runner bystander = wiring.declare("bystander", Runner.class);
        wiring.define(judge, new Referee(wiring.sender(starter), wiring.sender(second)));
        wiring.define(second, new Plodder(judge, turns, inTask));
        wiring.define(first, new Sprinter(second));
        wiring.define(scribe, new Clerk(wiring.publisher("lap-*")));
        wiring.define(starter, new Gun(first, judge, scribe, bystander));
        wiring.define(bystander, new Idler());
        starter.run();
    }

    /** Simulated time passes at polls, and a loop that counts in an int would have none. */
    private static long churn(int turns) {
        long sum = 0;
        for (long i = 0; i < turns; i++) {
            sum = 31 * sum + i;
        }
        return sum;
    }

    private record Gun(Runner first, Judge judge, Scribe scribe, Runner bystander) implements Starter {
        @Override
        public void run() {
            long baton = 0;
            for (int lap = 0; lap < LAPS; lap++) {
                bystander.take(baton);
                Future<Long> written = scribe.write(lap, judge.verdict());
                first.take(baton);
                baton = written.get();
            }
        }
    }

    private record Sprinter(Runner next) implements Runner {
        @Override
        public void take(long baton) {
            next.take(baton + 1);
        }
    }

    private record Plodder(Runner next, int turns, boolean inTask) implements Runner {
        @Override
        public void take(long baton) {
            next.take(baton + (inTask ? Idem.task(Laps::churn, turns).get() : churn(turns)));
        }
    }

    private static final class Idler implements Runner {
        private long sum;

        @Override
        public void take(long baton) {
            sum += baton + churn(BYSTANDER_TURNS);
        }
    }

    private static final class Referee implements Judge, Selective {
        private final Sender starter;
        private final Sender runner;
        private long last;

        Referee(Sender starter, Sender runner) {
            this.starter = starter;
            this.runner = runner;
        }

        @Override
        public Sender nextSender() {
            return starter;
        }

        @Override
        public Future<Long> verdict() {
            Idem.serve(runner);
            return Future.of(last);
        }

        @Override
        public void take(long baton) {
            last = baton;
        }
    }

    private record Clerk(Publisher results) implements Scribe {
        @Override
        public Future<Long> write(int lap, Future<Long> verdict) {
            long baton = verdict.get();
            results.publish("lap-" + lap, Long.toString(baton));
            return Future.of(baton);
        }
    }
}
