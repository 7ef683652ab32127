package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Programs whose senders are faster than their receivers, and keep nothing. */
final class Floods {
    static final int BLOCK_BYTES = 4096;

    private Floods() {}

    public interface Source {
        void start();
    }

    public interface Sink {
        void put(long[] block);

        void done();
    }

    public interface Tank {
        void put(long[] block);

        Future<Long> level();
    }

    private static long[] block() {
        return new Random(1).longs(BLOCK_BYTES / Long.BYTES).toArray();
    }

    private static void pour(Sink sink, int blocks) {
        long[] block = block();
        for (int i = 0; i < blocks; i++) {
            block[0] = i;
            sink.put(block);
        }
        sink.done();
    }

    /** Sends its blocks from a stream, or with {@code stream=0} from a loop. */
    public static final class Streamed implements Program {
        static final int BLOCKS = 8000;

        @Override
        public void wire(Wiring wiring) {
            boolean stream = new Sizes(wiring.input(), "stream").get("stream", 0, 1) == 1;
            Sink sink = wiring.create("sink", Sink.class, new SlowSink("sum", wiring.publisher("sum")));
            wiring.create("source", Source.class, () -> {
                        if (stream) {
                            long[] block = block();
                            IntStream.range(0, BLOCKS).forEach(_ -> sink.put(block));
                            sink.done();
                        } else {
                            pour(sink, BLOCKS);
                        }
                    })
                    .start();
        }
    }

    /** Sixteen sources send a MiB each to one sink, which publishes when it has served all. */
    public static final class Converging implements Program {
        private static final int SOURCES = 16;

        @Override
        public void wire(Wiring wiring) {
            Sink sink = wiring.declare("sink", Sink.class);
            List<Sender> senders = new ArrayList<>();
            for (int source = 0; source < SOURCES; source++) {
                Source each = wiring.create("source-" + source, Source.class, () -> {
                    var noise = new Random(1);
                    for (int i = 0; i < 256; i++) {
                        sink.put(noise.longs(BLOCK_BYTES / Long.BYTES).toArray());
                    }
                    sink.done();
                });
                senders.add(wiring.sender(each));
                each.start();
            }
            var sizes = new Sizes(wiring.input(), "steps", "task");
            wiring.define(
                    sink,
                    new SharedSink(
                            new SlowSink("sum", wiring.publisher("sum")),
                            senders,
                            sizes.get("steps", 0, 0),
                            sizes.get("task", 0, 0) == 1));
        }

        private static final class SharedSink implements Sink, Selective {
            private final SlowSink sum;
            private final List<Sender> senders;
            private final boolean usesTask;
            private int finished;

            private int stepsBeforeServing;
            private long noise;

            SharedSink(SlowSink sum, List<Sender> senders, int steps, boolean usesTask) {
                this.usesTask = usesTask;
                stepsBeforeServing = steps;
                this.sum = sum;
                this.senders = senders;
            }

            @Override
            public Sender nextSender() {
                return senders.get(finished % SOURCES);
            }

            @Override
            public void put(long[] block) {
                if (usesTask && stepsBeforeServing > 0) {
                    noise = Idem.task(SharedSink::stir, 2 * stepsBeforeServing).get();
                    stepsBeforeServing = 0;
                }
                for (; stepsBeforeServing > 0; stepsBeforeServing--) {
                    for (int round = 0; round < 2; round++) {
                        noise = Scramble.mix(noise + round);
                    }
                }
                sum.put(block);
            }

            private static long stir(int steps) {
                long stirred = 0;
                for (long step = 0; step < steps; step++) {
                    stirred = Scramble.mix(stirred + step);
                }
                return stirred;
            }

            @Override
            public void done() {
                if (++finished == SOURCES) {
                    sum.done();
                }
            }
        }
    }

    /** First one queue must hold {@code waiting} blocks. Once they have been served, other sources start. */
    public static final class AfterADeepQueue implements Program {
        private static final int PAIRS = 20;
        private static final int BLOCKS = 600;

        @Override
        public void wire(Wiring wiring) {
            var sizes = new Sizes(wiring.input(), "waiting", "blocks");
            int waiting = sizes.get("waiting", 0, 0);
            int blocks = sizes.get("blocks", 0, BLOCKS);
            List<Source> sources = new ArrayList<>();
            for (int pair = 0; pair < PAIRS; pair++) {
                String name = "sum-" + pair;
                Sink sink = wiring.create("sink-" + pair, Sink.class, new SlowSink(name, wiring.publisher(name)));
                sources.add(wiring.create("source-" + pair, Source.class, () -> pour(sink, blocks)));
            }
            Sink gate = wiring.declare("gate", Sink.class);
            Source signal = wiring.create("signal", Source.class, () -> gate.done());
            Source loader = wiring.create("loader", Source.class, () -> {
                pour(gate, waiting);
                signal.start();
            });
            wiring.define(gate, new Gate(wiring.sender(loader), wiring.sender(signal), sources));
            loader.start();
        }
    }

    /** A parent fills one child after another. They serve in arrival order, so nothing can stall. */
    public static final class IntoChildren implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("level-*");
            wiring.create("parent", Source.class, () -> {
                        long[] block = block();
                        for (int round = 0; round < 6; round++) {
                            Tank child = Idem.spawn(Tank.class, Child::new, 0L);
                            for (int i = 0; i < 500; i++) {
                                child.put(block);
                            }
                            results.publish(
                                    "level-" + round,
                                    Long.toString(child.level().get()));
                        }
                    })
                    .start();
        }
    }

    /** Sends something small in every slice, so that its credit lasts long. The sink publishes when it serves the first. */
    public static final class Trickle implements Program {
        @Override
        public void wire(Wiring wiring) {
            Sink sink = wiring.create("sink", Sink.class, new SlowSink("sum", wiring.publisher("sum")));
            wiring.create("source", Source.class, () -> {
                        sink.done();
                        long[] word = {0};
                        for (int i = 0; i < 200; i++) {
                            for (int j = 0; j < 1000; j++) {
                                for (int round = 0; round < 2; round++) {
                                    word[0] = Scramble.mix(word[0] + j);
                                }
                            }
                            sink.put(word);
                        }
                    })
                    .start();
        }
    }

    /** Starts tasks, and reads none. */
    public static final class OfTasks implements Program {
        static final int TASKS = 8000;

        @Override
        public void wire(Wiring wiring) {
            wiring.create("source", Source.class, () -> {
                        long[] block = block();
                        for (int i = 0; i < TASKS; i++) {
                            block[0] = i;
                            var _ = Idem.task(Floods::first, block);
                        }
                    })
                    .start();
        }
    }

    private static Long first(long[] block) {
        return block[0];
    }

    private static final class SlowSink implements Sink {
        private final String name;
        private final Publisher results;
        private long sum;

        SlowSink(String name, Publisher results) {
            this.name = name;
            this.results = results;
        }

        @Override
        public void put(long[] block) {
            // Only a loop that has another inside it takes simulated time.
            for (long word : block) {
                for (int round = 0; round < 2; round++) {
                    sum = Scramble.mix(sum + word);
                }
            }
        }

        @Override
        public void done() {
            results.publish(name, Long.toString(sum));
        }
    }

    private static final class Gate implements Sink, Selective {
        private final Sender loader;
        private final Sender signal;
        private final List<Source> sources;
        private boolean signalled;

        Gate(Sender loader, Sender signal, List<Source> sources) {
            this.loader = loader;
            this.signal = signal;
            this.sources = sources;
        }

        @Override
        public Sender nextSender() {
            return signalled ? loader : signal;
        }

        @Override
        public void put(long[] block) {}

        @Override
        public void done() {
            for (int i = 0; signalled && i < sources.size(); i++) {
                sources.get(i).start();
            }
            signalled = true;
        }
    }

    private static final class Child implements Tank {
        private long level;

        Child(Long level) {
            this.level = level;
        }

        @Override
        public void put(long[] block) {
            level += block[0];
        }

        @Override
        public Future<Long> level() {
            return Future.of(level);
        }
    }
}
