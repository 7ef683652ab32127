package idem.api.data;

import idem.api.Future;
import idem.api.RequestFailedException;
import idem.api.Selective;
import idem.api.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One of the objects of a stage. It reads or is sent its blocks, and has a {@link BlockRun} work on each. */
final class StageWorker implements Worker, Selective {
    private static final int LEFT = 0;
    private static final int RIGHT = 1;

    private final Shape stage;
    private final int index;
    private final Sender driver;
    private final List<Source> sources;
    private final List<Feed> feeds;
    private final List<Inlet> receivers;
    private final Headway headway;
    private final List<Ranges.Sample> samples = new ArrayList<>();
    private final MetKeys keys = new MetKeys();
    private @Nullable Buckets buckets;

    /** Null unless rows are being joined, or placed for a sort, as they come. */
    private @Nullable BlockRun streamed;

    private boolean isFirstPass;
    private int side;

    /** Has {@code sources} for its own blocks if the stage is a first one, and otherwise one or two {@code feeds}. */
    StageWorker(Shape stage, int index, Sender driver, List<Source> sources, List<Feed> feeds, List<Inlet> receivers) {
        this.stage = stage;
        this.index = index;
        this.driver = driver;
        this.sources = sources;
        this.feeds = feeds;
        this.receivers = receivers;
        headway = new Headway(stage);
    }

    @Override
    public Sender nextSender() {
        return driver;
    }

    @Override
    public void shareSources(List<Object> marks) {
        for (int at = 0; at < marks.size(); at++) {
            sources.set(at, new Source.Listed(((Source.Listed) sources.get(at)).elements(), marks.get(at)));
        }
    }

    @Override
    public void load(@Nullable Closure reducer, int from, int to, boolean isFirst, long roomBytes) {
        buckets = new Buckets(stage, reducer, isFirst ? roomBytes : Long.MAX_VALUE);
        isFirstPass = isFirst;
        for (int each = feeds.size() - 1; each >= LEFT; each--) {
            serve(each, from, to);
        }
        isFirstPass = false;
    }

    @Override
    public void stream(Orders orders, int bucket) {
        var held = new Buckets(stage, null, Long.MAX_VALUE);
        buckets = held;
        if (feeds.size() > 1) {
            serve(RIGHT, bucket, bucket + 1);
        }
        BlockRun run = stage.firstOf(index, bucket) != bucket
                ? null
                : new BlockRun(stage, bucket, orders, receivers, headway, Rows.concat(held.batches(bucket, RIGHT)));
        streamed = run;
        serve(LEFT, bucket, bucket + 1);
        streamed = null;
        if (run != null) {
            run.finish();
        }
    }

    @Override
    public void take(Rows rows, long batchBytes, boolean endsBlock) {
        Feed feed = feeds.get(side);
        if (isFirstPass && stage.head() == Head.SAMPLE) {
            Ranges.sample(rows, feed.block(), feed.rowsBefore(), samples);
        } else if (isFirstPass && feeds.size() > 1) {
            keys.add(side == LEFT, rows);
        }
        if (streamed == null) {
            Objects.requireNonNull(buckets).add(side, rows, batchBytes);
        } else {
            streamed.add(rows);
        }
        feed.took(rows, endsBlock);
    }

    @Override
    public Future<Buckets.Census> census() {
        var census = Objects.requireNonNull(buckets).census(new ArrayList<>(samples), keys);
        samples.clear();
        return Future.of(census);
    }

    @Override
    public void emit(Orders orders, int from, int to) {
        for (int block = stage.firstOf(index, from); block < to; block += stage.workers()) {
            var run = new BlockRun(stage, block, orders, receivers, headway, Rows.concat(batches(block, RIGHT)));
            try {
                for (Rows batch : batches(block, LEFT)) {
                    run.add(batch);
                }
                run.finish();
            } catch (RequestFailedException failure) {
                if (buckets == null) {
                    sources.get(block / stage.workers()).explain(failure);
                }
                throw failure;
            }
        }
    }

    @Override
    public Future<Boolean> clear() {
        buckets = null;
        return Future.of(true);
    }

    private void serve(int ofSide, int from, int to) {
        side = ofSide;
        Feed feed = feeds.get(side);
        feed.serve(stage.firstFed(from), stage.endFed(to, feed.blocks));
    }

    private List<Rows> batches(int block, int ofSide) {
        if (buckets != null) {
            return buckets.batches(block, ofSide);
        } else if (ofSide != LEFT) {
            return List.of();
        }
        return List.of(sources.get(block / stage.workers()).read());
    }
}
