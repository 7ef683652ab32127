package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;

/** Gives many policies one array of rates and one list of events, as docs/values.md advises. They keep both in fields. */
public final class Catalogues implements Program {
    private static final int POLICIES = 60;
    private static final int DAYS = 5000;

    public record Event(int id, long loss) {}

    public interface Source {
        Future<long[]> rates(int count);

        Future<List<Event>> events(int count);
    }

    public interface Policy {
        void load(Future<long[]> rates, Future<List<Event>> events);

        Future<Long> loss(int day);
    }

    public interface Clock {
        void run(int rates, int events);
    }

    @Override
    public void wire(Wiring wiring) {
        var sizes = new Sizes(wiring.input(), "rates", "events", "picked");
        List<Policy> policies = new ArrayList<>();
        for (int i = 0; i < POLICIES; i++) {
            policies.add(wiring.create("policy-" + i, Policy.class, new Reader(sizes.get("picked", 0, 0))));
        }
        Source source = wiring.create("source", Source.class, new Tables());
        wiring.create("clock", Clock.class, new Days(source, policies, wiring.publisher("day-*")))
                .run(sizes.get("rates", 1, 1), sizes.get("events", 1, 1));
    }

    private record Tables() implements Source {
        @Override
        public Future<long[]> rates(int count) {
            long[] rates = new long[count];
            for (int i = 0; i < count; i++) {
                rates[i] = Scramble.mix(i);
            }
            return Future.of(rates);
        }

        @Override
        public Future<List<Event>> events(int count) {
            List<Event> events = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                events.add(new Event(i, Scramble.mix(i)));
            }
            return Future.of(events);
        }
    }

    private static final class Reader implements Policy {
        private final int toPick;
        private final List<Event> picked = new ArrayList<>();
        private long[] rates;
        private List<Event> events;

        Reader(int toPick) {
            this.toPick = toPick;
        }

        @Override
        public void load(Future<long[]> sharedRates, Future<List<Event>> sharedEvents) {
            rates = sharedRates.get();
            events = sharedEvents.get();
            for (int i = 0; i < toPick; i++) {
                picked.add(events.get(i));
            }
        }

        @Override
        public Future<Long> loss(int day) {
            return Future.of(
                    rates[day % rates.length] + events.get(day % events.size()).loss());
        }
    }

    private record Days(Source source, List<Policy> policies, Publisher results) implements Clock {
        @Override
        public void run(int rateCount, int eventCount) {
            Future<long[]> rates = source.rates(rateCount);
            Future<List<Event>> events = source.events(eventCount);
            for (Policy policy : policies) {
                policy.load(rates, events);
            }
            long sum = 0;
            for (int day = 1; day <= DAYS; day++) {
                sum += policies.get(day % POLICIES).loss(day).get();
                if (day % 100 == 0) {
                    results.publish("day-" + day, Long.toString(sum));
                }
            }
        }
    }
}
