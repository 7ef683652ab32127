package idem.examples.firehose;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;

/**
 * A producer sends {@code requests} requests to a consumer that spends {@code work} rounds of arithmetic on each. It
 * also asks for {@code futures} futures and drops them, after passing one in {@code pass_every} to the consumer.
 */
public final class Firehose implements Program {
    public interface Producer {
        void produce(long requests, long futures, int passEvery);
    }

    public interface Echo {
        Future<Long> scramble(long number);
    }

    public interface Drain {
        void take(long number);

        void takeLater(Future<Long> number);

        void finish();
    }

    record FastProducer(Drain consumer, Echo echo) implements Producer {
        @Override
        public void produce(long requests, long futures, int passEvery) {
            for (long i = 0; i < Math.max(requests, futures); i++) {
                if (i < requests) {
                    consumer.take(i);
                }
                if (i < futures) {
                    Future<Long> scrambled = echo.scramble(i);
                    if (i % passEvery == 0) {
                        consumer.takeLater(scrambled);
                    }
                }
            }
            consumer.finish();
        }
    }

    static final class ScramblingEcho implements Echo {
        @Override
        public Future<Long> scramble(long number) {
            return Future.of(Scramble.mix(number));
        }
    }

    static final class SlowConsumer implements Drain {
        private final Publisher results;
        private final int work;
        private long taken;
        private long checksum;

        SlowConsumer(Publisher results, int work) {
            this.results = results;
            this.work = work;
        }

        @Override
        public void take(long number) {
            taken++;
            checksum = Scramble.mix(checksum + number, work);
        }

        @Override
        public void takeLater(Future<Long> number) {
            take(number.get());
        }

        @Override
        public void finish() {
            results.publish("firehose.csv", "taken,checksum\n" + taken + "," + checksum + "\n");
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "requests", "futures", "pass_every", "work");
        long requests = sizes.getLong("requests", 0, 100_000);
        Producer producer = wiring.declare("producer", Producer.class);
        Echo echo = wiring.create("echo", Echo.class, new ScramblingEcho());
        Drain consumer = wiring.create(
                "consumer", Drain.class, new SlowConsumer(wiring.publisher("firehose.csv"), sizes.get("work", 1, 100)));
        wiring.define(producer, new FastProducer(consumer, echo));
        producer.produce(requests, sizes.getLong("futures", 0, requests), sizes.get("pass_every", 1, 16));
    }
}
