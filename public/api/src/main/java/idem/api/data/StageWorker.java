package idem.api.data;

import idem.api.Future;
import idem.api.Idem;
import idem.api.RequestFailedException;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.spi.Misuse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One of the objects of a stage. It reads or is sent its blocks, has tasks work on them, and sends on what those return. */
final class StageWorker implements Worker, Selective {
    /** Tasks are started ahead, so that idle cores can take them, until they hold this much or are so many. */
    private static final long AHEAD_BYTES = 8 << 20;

    private static final int MOST_TASKS_AHEAD = 64;

    /** A block's output is sent on in several batches if it is larger. */
    private static final long BATCH_BYTES = 16 << 20;

    private final Shape stage;
    private final int index;
    private final Sender driver;
    private final List<Source> sources;
    private final List<Feed> feeds;
    private final List<Inlet> receivers;
    private final List<Ranges.Sample> samples = new ArrayList<>();
    private @Nullable Buckets buckets;
    private boolean isSampling;
    private int side;

    /** Has {@code sources} for its own blocks if the stage is a first one, and otherwise one or two {@code feeds}. */
    StageWorker(Shape stage, int index, Sender driver, List<Source> sources, List<Feed> feeds, List<Inlet> receivers) {
        this.stage = stage;
        this.index = index;
        this.driver = driver;
        this.sources = sources;
        this.feeds = feeds;
        this.receivers = receivers;
    }

    @Override
    public Sender nextSender() {
        return driver;
    }

    @Override
    public void load(Closure reducer, int from, int to, boolean isFirst, long roomBytes) {
        buckets = new Buckets(stage, reducerOf(reducer), isFirst ? roomBytes : Long.MAX_VALUE);
        isSampling = isFirst && stage.head() == Head.SAMPLE;
        for (side = 0; side < feeds.size(); side++) {
            Feed feed = feeds.get(side);
            feed.serve(stage.firstFed(from), stage.endFed(to, feed.blocks));
        }
    }

    @Override
    public void take(Rows rows, long batchBytes, boolean endsBlock) {
        Feed feed = feeds.get(side);
        if (isSampling) {
            Ranges.sample(rows, feed.block(), samples);
        }
        Objects.requireNonNull(buckets).add(side, rows, batchBytes);
        feed.took(endsBlock);
    }

    @Override
    public Future<Buckets.Census> census() {
        var census = Objects.requireNonNull(buckets).census(new ArrayList<>(samples));
        samples.clear();
        return Future.of(census);
    }

    @Override
    public Future<Boolean> clear() {
        buckets = null;
        return Future.of(true);
    }

    @Override
    public void emit(Orders orders, int from, int to) {
        Fn.Binary<Object, Object, Object> reducer = reducerOf(orders.reducer());
        for (int block = stage.firstOf(index, from); block < to; block += stage.workers()) {
            Rows last = orders.ranges() == null
                    ? compute(orders, block, reducer)
                    : orders.ranges().place(rows(block, 0), block);
            send(orders, block, last, true);
        }
    }

    @SuppressWarnings("unchecked") // The driver puts nothing else there.
    static Fn.@Nullable Binary<Object, Object, Object> reducerOf(Closure reducer) {
        return ((Optional<Fn.Binary<Object, Object, Object>>) reducer.open()).orElse(null);
    }

    /** Returns what it has not sent on yet. */
    private Rows compute(Orders orders, int block, Fn.@Nullable Binary<Object, Object, Object> reducer) {
        Rows left = rows(block, 0);
        Rows right = rows(block, 1);
        List<Cuts.Cut> cuts = Cuts.of(stage, left, right, orders.copiedBytes());
        long taskBytes = 1 + orders.copiedBytes() + (left.bytes() + right.bytes()) / Math.max(1, cuts.size());
        int ahead = Math.clamp(AHEAD_BYTES / taskBytes, 1, MOST_TASKS_AHEAD);
        Deque<Future<Rows>> running = new ArrayDeque<>();
        var output = new Pile(reducer);
        for (int started = 0; started < cuts.size() || !running.isEmpty(); ) {
            for (; started < cuts.size() && running.size() < ahead; started++) {
                Cuts.Cut cut = cuts.get(started);
                running.add(start(
                        orders.work(), left.slice(cut.from(), cut.to()), right.slice(cut.rightFrom(), cut.rightTo())));
            }
            output.add(outputOf(running.remove()));
            if (reducer == null && output.bytes() > BATCH_BYTES) {
                send(orders, block, output.all(), false);
                output = new Pile(null);
            }
        }
        return output.all();
    }

    private static Rows outputOf(Future<Rows> task) {
        try {
            return task.get();
        } catch (RequestFailedException failure) {
            if (failure.detail().equals(Misuse.notAValue().getMessage())) {
                throw new IllegalArgumentException(
                        failure.detail() + ", so make each element, key and container of a dataset"
                                + " a number, a string or an enum, or a record, array or collection of those");
            }
            throw failure;
        }
    }

    /** The values go nowhere but into the argument, so the check lets a node's workers share one copy of each. */
    private static Future<Rows> start(Closure work, Rows left, Rows right) {
        List<Object> captured = new ArrayList<>();
        for (Future<?> future : work.futures()) {
            captured.add(future.get());
        }
        return Idem.task(Job::compute, new Job(work.code(), captured, left, right));
    }

    private Rows rows(int block, int ofSide) {
        if (buckets == null) {
            return ofSide == 0 ? sources.get(block / stage.workers()).read() : Rows.none();
        }
        Rows rows = buckets.rows(block, ofSide);
        return stage.head().isHashed() ? rows.sortedByPlace() : rows;
    }

    private void send(Orders orders, int block, Rows rows, boolean endsBlock) {
        if (orders.route() == null) {
            receivers.getFirst().take(rows, 0, endsBlock);
            return;
        } else if (orders.route().next().head() == Head.SAMPLE) {
            Arrays.fill(rows.places(), block);
        }
        orders.route().send(rows, endsBlock, receivers);
    }
}
