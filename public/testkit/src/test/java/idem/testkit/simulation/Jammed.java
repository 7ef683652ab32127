package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;

/** A loader sends far more than its credit to receivers that wait for something else, and then publishes. A ticker is busy meanwhile. */
public final class Jammed implements Program {
    private static final int BLOCKS = 30;
    private static final int BLOCK_WORDS = 500;
    private static final int TICKS_PER_RESULT = 2000;

    /** What the receivers wait for. */
    public enum Wait {
        /** A request that a third object sends when the loader has finished. */
        SIGNAL,
        /** That object's mark, in a merge. */
        MARK,
        /** The loader's reply, which comes by way of a forwarded future. */
        FORWARDED_REPLY,
        /** That of a child, which needs the loader's. */
        CHILDS_REPLY,
        /** The loader's reply, at five receivers, to which it sends in turns. */
        REPLY_AT_MANY,
        /** A child that waits for itself, so that they will never go on. */
        DEADLOCK,
        /** The loader's reply, and after a long computation that again. The ticker starts in between. */
        REPLY_TWICE,
        /** The end of the ticker's work. */
        SLOW_SIGNAL,
        /** The end of a long task. */
        SLOW_TASK,
        /** One waits for the loader's reply and gets little, and another for the end of a long task. */
        REPLY_AND_SLOW_TASK,
        /** The same, while a second sender floods a third receiver, which also waits for the loader's reply. */
        BEHIND_THE_LOADER;

        boolean hasASlowSink() {
            return this == REPLY_AND_SLOW_TASK || this == BEHIND_THE_LOADER;
        }
    }

    public interface Job {
        void start();
    }

    public interface Loader extends Job {
        void again();

        Future<Long> reply();
    }

    public interface Sink {
        void await(Future<Long> gate);

        void put(long[] block);
    }

    public interface Book extends Merged {
        void put(int key, long[] block);
    }

    public interface Echo {
        Future<Long> echo(Future<Long> value);
    }

    public interface Ticker {
        void tick(int left);
    }

    static Workload workload(Wait wait, int ticks) {
        return Workload.sized(Jammed.class, "wait=" + wait.ordinal(), "ticks=" + ticks);
    }

    @Override
    public void wire(Wiring wiring) {
        var sizes = new Sizes(wiring.input(), "wait", "ticks");
        Wait wait = Wait.values()[sizes.get("wait", 0, 0)];
        int ticks = sizes.get("ticks", 0, 0);
        Publisher results = wiring.publisher("loaded-*");
        Loader loader = wiring.declare("loader", Loader.class);
        Ticker ticker = wiring.declare("ticker", Ticker.class);
        Job afterTicks = null;
        Job afterLoading = null;
        List<Sink> sinks = new ArrayList<>();
        Book book = null;
        switch (wait) {
            case SIGNAL, SLOW_SIGNAL -> {
                Sink sink = wiring.declare("sink", Sink.class);
                Job signal = wiring.create("signal", Job.class, () -> sink.put(new long[0]));
                wiring.define(sink, new Picky(wiring.sender(signal), wiring.sender(loader)));
                sinks.add(sink);
                afterLoading = wait == Wait.SIGNAL ? signal : null;
                afterTicks = wait == Wait.SIGNAL ? null : signal;
            }
            case MARK -> {
                Book merged = wiring.create("book", Book.class, (_, _) -> {});
                afterLoading = wiring.create("signal", Job.class, () -> merged.close());
                book = merged;
            }
            default -> {
                int count = wait == Wait.REPLY_AT_MANY ? 5 : wait.hasASlowSink() ? 2 : 1;
                for (int sink = 0; sink < count; sink++) {
                    sinks.add(wiring.create("sink-" + sink, Sink.class, new Gated(wait == Wait.DEADLOCK)));
                }
            }
        }
        Echo echo = wiring.create("echo", Echo.class, value -> value);
        boolean late = wait == Wait.REPLY_TWICE;
        wiring.define(loader, new Eager(wait, sinks, book, echo, afterLoading, late ? ticker : null, ticks, results));
        wiring.define(ticker, new Countdown(wiring.publisher("tick-*"), afterTicks));
        loader.start();
        if (!late) {
            ticker.tick(ticks);
        }
        if (wait == Wait.BEHIND_THE_LOADER) {
            floodBehind(wiring, loader.reply());
        }
    }

    private static void floodBehind(Wiring wiring, Future<Long> gate) {
        Sink reader = wiring.create("reader", Sink.class, new Gated(false));
        Publisher results = wiring.publisher("behind");
        Echo source = wiring.create("source", Echo.class, awaited -> {
            reader.await(awaited);
            for (int block = 0; block < BLOCKS; block++) {
                reader.put(new long[BLOCK_WORDS]);
            }
            results.publish("behind", "");
            return awaited;
        });
        var _ = source.echo(gate);
    }

    private static Long grind(Integer turns) {
        long value = 1;
        for (int turn = 0; turn < turns; turn++) {
            for (int i = 0; i < 2; i++) {
                value = 31 * value + i;
            }
        }
        return value;
    }

    private record Eager(
            Wait awaited,
            List<Sink> sinks,
            Book book,
            Echo echo,
            Job afterLoading,
            Ticker ticker,
            int ticks,
            Publisher results)
            implements Loader {
        @Override
        public void start() {
            load("loaded-first");
            if (afterLoading != null) {
                afterLoading.start();
            }
            if (ticker != null) {
                ticker.tick(ticks);
                Idem.self(Loader.class).again();
            }
        }

        @Override
        public void again() {
            var _ = grind(100_000);
            load("loaded-again");
        }

        @Override
        public Future<Long> reply() {
            return Future.of(0L);
        }

        private void load(String result) {
            closeGates();
            for (int block = 0; block < BLOCKS; block++) {
                if (awaited.hasASlowSink()) {
                    sinks.getLast().put(new long[2 * BLOCK_WORDS]);
                    sinks.getFirst().put(new long[0]);
                } else {
                    for (Sink sink : sinks) {
                        sink.put(new long[BLOCK_WORDS]);
                    }
                }
                if (book != null) {
                    book.put(block, new long[BLOCK_WORDS]);
                }
            }
            results.publish(result, "");
        }

        private void closeGates() {
            Loader self = Idem.self(Loader.class);
            switch (awaited) {
                case SIGNAL, SLOW_SIGNAL, MARK -> {}
                case FORWARDED_REPLY -> sinks.getFirst().await(echo.echo(self.reply()));
                case CHILDS_REPLY -> {
                    Echo child = Idem.spawn(Echo.class, (Integer _) -> value -> Future.of(value.get()), 0);
                    sinks.getFirst().await(child.echo(self.reply()));
                }
                case SLOW_TASK -> sinks.getFirst().await(Idem.task(Jammed::grind, 10 * ticks));
                case REPLY_AND_SLOW_TASK, BEHIND_THE_LOADER -> {
                    sinks.getFirst().await(self.reply());
                    sinks.getLast().await(Idem.task(Jammed::grind, 10 * ticks));
                    sinks.getFirst().put(new long[10 * BLOCK_WORDS]);
                }
                default -> {
                    for (Sink sink : sinks) {
                        sink.await(self.reply());
                    }
                }
            }
        }
    }

    private record Gated(boolean forGood) implements Sink {
        @Override
        public void await(Future<Long> gate) {
            if (forGood) {
                Echo child = Idem.spawn(Echo.class, (Integer _) -> new Knot(), 0);
                var _ = child.echo(Future.of(0L)).get();
            }
            var _ = gate.get();
        }

        @Override
        public void put(long[] block) {}
    }

    private record Knot() implements Echo {
        @Override
        public Future<Long> echo(Future<Long> value) {
            return Future.of(Idem.self(Echo.class).echo(value).get());
        }
    }

    private static final class Picky implements Sink, Selective {
        private final Sender first;
        private final Sender then;
        private boolean signalled;

        Picky(Sender first, Sender then) {
            this.first = first;
            this.then = then;
        }

        @Override
        public Sender nextSender() {
            return signalled ? then : first;
        }

        @Override
        public void await(Future<Long> gate) {}

        @Override
        public void put(long[] block) {
            signalled = true;
        }
    }

    private record Countdown(Publisher results, Job atTheEnd) implements Ticker {
        @Override
        public void tick(int left) {
            if (left % TICKS_PER_RESULT == 0) {
                results.publish("tick-" + left, "");
            }
            if (left > 0) {
                Idem.self(Ticker.class).tick(left - 1);
            } else if (atTheEnd != null) {
                atTheEnd.start();
            }
        }
    }
}
