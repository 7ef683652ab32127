package idem.cluster.leader.runs;

import idem.cluster.leader.Term;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.ledger.Bases;
import idem.cluster.ledger.BlobTracker;
import idem.cluster.ledger.Reuse;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.StoredBlobs;
import idem.cluster.protocol.Request;
import idem.cluster.store.AsyncSemaphore;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.reuse.CacheSettings;
import idem.engine.run.RunState;
import idem.engine.run.Skipping;
import idem.engine.skipping.Decision;
import idem.engine.skipping.Fingerprinter;
import idem.engine.skipping.SkipPlanner;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a submission that has a base a smaller plan, if the {@link SkipPlanner} finds one. Whatever goes wrong leaves it its whole plan, with
 * the reason. So does a graph that is too large for the leader's heap, which the submitter sizes. Only the control thread may call it.
 */
public final class PlanShrinker {
    /** The base's records may be on nodes that are down. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    /** One decision is made at a time, in this part of the heap. */
    private static final int HEAP_FRACTION = 4;

    private static final String TOO_LARGE =
            "comparing so many objects would take over a quarter of the leader's heap; give the voters larger heaps";

    private static final Logger LOG = LoggerFactory.getLogger(PlanShrinker.class);

    private final Term term;
    private final ReplicationCheck replicationCheck;
    private final BlobTracker tracker;
    private final RunPorts ports;
    private final long plannerBytes = Runtime.getRuntime().maxMemory() / HEAP_FRACTION;

    /** All submissions together fetch no more than one decision could read. */
    private final int mostFetchedKib =
            (int) Math.min(Integer.MAX_VALUE, (plannerBytes / SkipPlanner.HEAP_BYTES_PER_BYTE) >> 10);

    private final AsyncSemaphore fetchedKib = new AsyncSemaphore(mostFetchedKib);
    private final AsyncSemaphore planner = new AsyncSemaphore(1);

    public PlanShrinker(Term term, ReplicationCheck replicationCheck, BlobTracker tracker, RunPorts ports) {
        this.term = term;
        this.replicationCheck = replicationCheck;
        this.tracker = tracker;
        this.ports = ports;
    }

    /** Yields the state that the run is to begin with, on the control thread. */
    CompletableFuture<RunState> firstStateOf(Request.Submit submit) {
        RunState whole = submit.state();
        Reuse reuse = Bases.grant(submit.origin(), term.ledger());
        if (!reuse.isGranted()) {
            return CompletableFuture.completedFuture(whole);
        }
        Optional<RunRecord> base = Bases.latestWhole(reuse, submit.origin(), term.ledger());
        Optional<RunPorts.Ports> given = base.flatMap(run -> ports.forRun(run.tag()));
        if (whole.skipping().fingerprints() == null) {
            return whole(whole, String.format(Locale.ROOT, "it has over %,d objects", Fingerprinter.MOST_OBJECTS));
        } else if (base.isEmpty()) {
            return whole(whole, "the cluster has no record of the objects of run " + reuse.baseNumber());
        } else if (given.isEmpty() || !ports.build().equals(submit.origin().buildId())) {
            return whole(whole, "the leader has another build, or has only just started");
        }
        int recheckGap = submit.origin().checks().spot() ? CacheSettings.RECHECK_GAP : 0;
        return replicationCheck
                .spare(
                        RunHandler.blobsOf(submit),
                        () -> shrink(whole, base.get(), recheckGap, given.get().blobs()))
                .handleAsync(
                        (state, failure) -> {
                            if (state != null) {
                                return state;
                            }
                            LOG.warn(
                                    "can't compare a submission with run {}",
                                    base.get().id(),
                                    failure);
                            return whole.withWholePlan(
                                    "the record of run " + base.get().id() + " could not be read");
                        },
                        term.loop());
    }

    private static CompletableFuture<RunState> whole(RunState state, String why) {
        return CompletableFuture.completedFuture(state.withWholePlan(why));
    }

    private CompletableFuture<RunState> shrink(RunState whole, RunRecord base, int recheckGap, Blobs blobs) {
        Skipping recorded = base.state().skipping();
        List<BlobRef> read = Stream.of(
                        whole.plan(),
                        whole.skipping().fingerprints(),
                        recorded.fingerprints(),
                        recorded.profiles(),
                        base.state().outcome())
                .map(blob -> tracker.locate(term.ledger(), Objects.requireNonNull(blob)))
                .toList();
        long kib = Math.ceilDiv(read.stream().mapToLong(BlobRef::size).sum(), 1 << 10);
        if (kib > mostFetchedKib) {
            return whole(whole, TOO_LARGE);
        }
        return inTurn(
                fetchedKib,
                (int) kib,
                () -> fetch(read, blobs)
                        .thenComposeAsync(
                                bytes -> inTurn(
                                        planner, 1, () -> term.loop().offload(() -> decide(bytes, base, recheckGap))),
                                term.loop())
                        .thenCompose(decision -> decision.map(
                                        found -> found.appliedTo(whole, content -> inTime(blobs.putDurable(content))))
                                .orElseGet(() -> whole(whole, TOO_LARGE))));
    }

    private CompletableFuture<List<byte[]>> fetch(List<BlobRef> wanted, Blobs blobs) {
        List<CompletableFuture<byte[]>> fetches =
                wanted.stream().map(blob -> inTime(blobs.get(blob))).toList();
        return CompletableFuture.allOf(fetches.toArray(CompletableFuture[]::new))
                .thenApply(_ -> fetches.stream().map(CompletableFuture::join).toList());
    }

    /** Takes the blobs in the order in which they were listed, and returns nothing if they are too large. */
    private Optional<Decision> decide(List<byte[]> read, RunRecord base, int recheckGap) {
        if (!SkipPlanner.fits(read.get(0), read.subList(1, 3), read.get(3), read.get(4).length, plannerBytes)) {
            return Optional.empty();
        }
        var record = new SkipPlanner.Base(base.id(), read.get(2), read.get(3), StoredBlobs.outcome(read.get(4)));
        return Optional.of(SkipPlanner.decide(read.get(0), read.get(1), record, recheckGap));
    }

    private <T> CompletableFuture<T> inTurn(AsyncSemaphore room, int permits, Supplier<CompletableFuture<T>> work) {
        AsyncSemaphore.Turn turn = room.take(permits);
        return turn.granted.thenCompose(_ -> work.get()).whenCompleteAsync((_, _) -> turn.end(), term.loop());
    }

    /** The store's own future would go on trying unless it is cancelled. */
    private <T> CompletableFuture<T> inTime(CompletableFuture<T> operation) {
        return term.loop().limit(operation.copy(), PATIENCE).whenComplete((_, _) -> operation.cancel(false));
    }
}
