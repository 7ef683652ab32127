package idem.api.data;

import idem.api.Future;
import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the workers of one action what to do next, and decides how many passes each shuffle takes. No row comes through it. */
final class PassDriver implements Driver {
    /** A stage, and what its workers hold. */
    static final class Stage {
        final int number;
        final Shape shape;
        final List<Worker> workers;
        final List<Stage> inputs;

        /** The size of each bucket, once there has been a pass. */
        long @Nullable [] bucketBytes;

        int firstHeld;
        int endHeld;
        long copiedBytes = -1;
        final List<Ranges.Sample> samples = new ArrayList<>();

        @Nullable
        Ranges ranges;

        Stage(int number, Shape shape, List<Worker> workers, List<Stage> inputs) {
            this.number = number;
            this.shape = shape;
            this.workers = workers;
            this.inputs = inputs;
        }
    }

    private final Stage last;
    private final long roomBytes;
    private List<Code> codes = List.of();

    PassDriver(Stage last, long roomBytes) {
        this.last = last;
        this.roomBytes = roomBytes;
    }

    @Override
    public void start(List<Code> codes) {
        this.codes = codes;
        emit(last, 0, last.shape.blocks(), null);
        release(last);
    }

    /** Has a stage send on some of its blocks, in as many passes as that takes. */
    private void emit(Stage stage, int from, int to, @Nullable Route route) {
        Code code = codes.get(stage.number);
        if (stage.copiedBytes < 0) {
            stage.copiedBytes = copiedBytes((Job.Work) code.work().open());
        }
        for (int next = from; next < to; ) {
            while (!stage.inputs.isEmpty() && (next < stage.firstHeld || next >= stage.endHeld)) {
                load(stage, next);
            }
            if (route != null && stage.shape.head() == Head.SAMPLE && stage.ranges == null) {
                stage.ranges = Ranges.of(
                        stage.samples, route.next().blocks(), route.next().head() == Head.SORT_DESCENDING);
                stage.samples.clear();
            }
            int end = stage.inputs.isEmpty() ? to : Math.min(to, stage.endHeld);
            var orders = new Worker.Orders(code.work(), code.reducer(), stage.copiedBytes, route, stage.ranges);
            for (Worker worker : stage.workers) {
                worker.emit(orders, next, end);
            }
            next = end;
        }
    }

    /** Makes one pass, which fills as many buckets from {@code from} on as there is room for. The first tries them all. */
    private void load(Stage stage, int from) {
        long[] known = stage.bucketBytes;
        int to = known == null ? stage.shape.blocks() : endOfPass(known, from);
        // The stages before would only pile up their output while the workers are busy with the last pass.
        for (Future<Boolean> cleared : clear(stage)) {
            var _ = cleared.get();
        }
        List<Future<Buckets.Census>> censuses = new ArrayList<>();
        for (Worker worker : stage.workers) {
            worker.load(codes.get(stage.inputs.getFirst().number).reducer(), from, to, known == null, roomBytes);
            censuses.add(worker.census());
        }
        for (Stage input : stage.inputs) {
            emit(
                    input,
                    stage.shape.firstFed(from),
                    stage.shape.endFed(to, input.shape.blocks()),
                    new Route(stage.shape, from, to));
        }
        long[] bytes = known == null ? new long[to] : known;
        for (Future<Buckets.Census> reply : censuses) {
            Buckets.Census census = reply.get();
            to = Math.min(to, census.firstDropped());
            stage.samples.addAll(census.samples());
            for (Buckets.Size size : census.sizes()) {
                bytes[size.bucket()] = size.bytes();
            }
        }
        stage.bucketBytes = bytes;
        stage.firstHeld = from;
        stage.endHeld = to;
        if (from == 0 && to == bytes.length) {
            for (Stage input : stage.inputs) {
                release(input);
            }
        }
    }

    private int endOfPass(long[] bucketBytes, int from) {
        int to = from + 1;
        for (long bytes = bucketBytes[from]; to < bucketBytes.length && bytes + bucketBytes[to] <= roomBytes; to++) {
            bytes += bucketBytes[to];
        }
        return to;
    }

    /** Frees a stage whose rows will not be asked for again, and so all those before it. */
    private static void release(Stage stage) {
        var _ = clear(stage);
        for (Stage input : stage.inputs) {
            release(input);
        }
    }

    private static List<Future<Boolean>> clear(Stage stage) {
        List<Future<Boolean>> cleared = new ArrayList<>();
        if (stage.bucketBytes != null) {
            for (Worker worker : stage.workers) {
                cleared.add(worker.clear());
            }
        }
        return cleared;
    }

    private static long copiedBytes(Job.Work work) {
        Fn.Source<Object> empty = work.tail() instanceof Tail.Fold fold ? fold.empty() : null;
        return Columns.weight(work) + (empty == null ? 0 : Columns.weight(empty.get()));
    }
}
