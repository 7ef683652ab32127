package idem.engine.coordinator;

import idem.engine.ports.BlobRef;
import idem.engine.ports.Network;
import idem.engine.ports.TooFewCopiesException;
import idem.engine.protocol.Direction;
import idem.engine.protocol.ReplayAgreement;
import idem.engine.protocol.Report;
import idem.engine.protocol.TerminationCounts;
import idem.engine.protocol.WithheldResults;
import idem.engine.run.BlockedReason;
import idem.engine.run.ExecutionState;
import idem.engine.run.ResultList;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.trace.ResultTrace;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which published results are saved, and tells their shards once they are. A result is proposed only if it takes no
 * saved one's place ({@link SavedNames}), comes from its shard's current incarnation, and depends on no replay that has yet to catch up
 * ({@link ReplayGate}). Shards repeat their reports, but nothing is proposed that is saved, or that is on its way
 * ({@link SavesUnderWay}). The coordinator calls it under its own lock.
 */
final class ResultCommitter {
    private static final long LONG_WITHHELD_NS = 20_000_000_000L;

    /** A message may list all of a run's chunks, and every node keeps about a kilobyte for each. */
    static final int MOST_CHUNKS = 250_000;

    /** What has come of a proposal. */
    private enum Fate {
        APPLIED,
        /** It was given up on, and may yet be applied. */
        UNKNOWN,
        TOO_FEW_COPIES
    }

    private record Chunk(int shard, int incarnation, BlobRef blob) {}

    private final Network network;
    private final Proposer proposer;
    private final SaveReceipts receipts;
    private final ReplayGate gate;
    private final SavedNames savedNames = new SavedNames();
    private final SavesUnderWay saves = new SavesUnderWay();
    private final Set<Chunk> chunksUnderWay = new HashSet<>();

    /** The latest incarnation of each shard of which a trace has been proposed. */
    private final Map<Integer, Integer> tracedIncarnations = new HashMap<>();

    private @Nullable ExecutionState execution;

    private boolean isTakingTurns;

    /** When {@link #blockedReason} last found no result withheld. */
    private long savingNs;

    /** How many chunks the first {@link #countedResults} have, beyond one each. */
    private long savedChunks;

    private int countedResults;
    private Map<String, BlobRef> openChunks = Map.of();

    ResultCommitter(Network network, Proposer proposer, long nowNs) {
        this.network = network;
        this.proposer = proposer;
        gate = new ReplayGate(network);
        receipts = new SaveReceipts(network, gate);
        savingNs = nowNs;
    }

    /** Takes the results in the latest state. */
    void see(RunState state) {
        execution = state.execution();
        List<SavedResult> results = state.results();
        for (; countedResults < results.size(); countedResults++) {
            savedChunks += results.get(countedResults).laterChunks().size();
            gate.hearSaved(results.get(countedResults).name());
        }
        openChunks = state.openChunks();
        savedNames.passOver(state.outOfOrder());
        receipts.see(results);
    }

    /** Takes the execution with which an epoch opens. A recovery stops the saving of the results that it influences. */
    void seeEpoch(ExecutionState opened) {
        gate.see(opened);
    }

    void hear(int node, ReplayAgreement agreement, Set<Integer> owners) {
        gate.hear(node, agreement, owners, saved().size());
    }

    void hear(Report.AllAgreed agreed) {
        gate.inherit(agreed.epoch());
    }

    /** Proposes to save what a shard has published, or has it wait. */
    void hear(int node, Report.Published published) {
        ExecutionState now = Objects.requireNonNull(execution);
        // Until this coordinator has seen an incarnation begin, it may not know all that the earlier ones saved.
        // A report that gets no answer is sent again, with its patterns.
        if (!savedNames.learn(published.ordinals()) || published.incarnation() > now.epoch()) {
            return;
        }
        Optional<String> usurper = savedNames.usurper(published.ordinals(), saved());
        if (usurper.isPresent()) {
            proposer.decide(new RunCommand.Fail("a replay published " + usurper.get()
                    + " in place of one of the results that were saved" + RunState.EITHER_IS_WRONG));
        } else if (now.isCurrent(published.shard(), published.incarnation())) {
            saveIfAdmitted(node, published);
        }
    }

    /** Chunks are no result yet, so they need not wait for replays. Those of a copy that is fenced off go when the run stops. */
    void hear(int node, Report.ChunksStored stored) {
        if (savedChunks + openChunks.size() > MOST_CHUNKS) {
            proposer.decide(new RunCommand.Fail(String.format(
                    Locale.ROOT,
                    "its results have over %,d chunks, which is the limit for one run; write less, append to fewer results at once, or give the nodes larger heaps, which make larger chunks",
                    MOST_CHUNKS)));
            return;
        }
        List<Chunk> news = stored.chunks().stream()
                .map(blob -> new Chunk(stored.shard(), stored.incarnation(), blob))
                .filter(chunk -> !chunksUnderWay.contains(chunk))
                .toList();
        if (news.isEmpty()) {
            return;
        }
        chunksUnderWay.addAll(news);
        List<BlobRef> blobs = news.stream().map(Chunk::blob).toList();
        record(new RunCommand.Keep(blobs), node, stored.shard(), stored.incarnation(), fate -> {
            news.forEach(chunksUnderWay::remove);
            if (fate == Fate.APPLIED) {
                network.toHost(node, new Direction.ChunksKept(stored.shard(), stored.incarnation(), blobs).toPacket());
            }
        });
    }

    List<SavedResult> saved() {
        return receipts.saved();
    }

    boolean awaitsReplays() {
        return !gate.isOpen();
    }

    int agreedEpoch() {
        return gate.agreedEpoch();
    }

    boolean isWithholding() {
        return gate.isWithholding();
    }

    /** Says so if every call for a long time has found results withheld. */
    Optional<BlockedReason> blockedReason(long nowNs) {
        savingNs = gate.isWithholding() ? savingNs : nowNs;
        return nowNs - savingNs > LONG_WITHHELD_NS
                ? Optional.of(new BlockedReason(BlockedReason.Lack.AGREEMENT, List.of()))
                : Optional.empty();
    }

    /** At the end, the census itself shows whether replays have caught up. If they have not, the audit fails the run. */
    boolean maySaveWithheld(TerminationCounts census) {
        WithheldResults withheld = census.withheld();
        int saved = saved().size();
        if (withheld.count() == 0) {
            return false;
        }
        if (!gate.stillHolds(withheld, saved)) {
            return true;
        }
        if (census.imbalance() == 0
                && census.doubts() == 0
                && census.published().count() == saved + withheld.count()) {
            gate.open();
        }
        return gate.isOpen();
    }

    private void saveIfAdmitted(int node, Report.Published published) {
        boolean isAdmitted = gate.admits(node, published, saved());
        Report.Published offered = isAdmitted ? published : gate.repeats(published, saved());
        Report.Published news = withoutSaved(offered);
        List<ResultTrace> traces = tracesToSave(offered, news);
        if (news.results().isEmpty() && traces.isEmpty()) {
            if (isAdmitted) {
                receipts.applied(node, published);
            }
        } else if (saves.begin(node, published)) {
            var command = new RunCommand.Save(news.shard(), news.incarnation(), news.results(), traces);
            if (!traces.isEmpty()) {
                tracedIncarnations.put(news.shard(), news.incarnation());
            }
            record(command, node, news.shard(), news.incarnation(), fate -> {
                saves.end(published, fate != Fate.APPLIED);
                if (isAdmitted && fate != Fate.TOO_FEW_COPIES) {
                    receipts.applied(node, published);
                }
                takeTurns();
            });
        }
    }

    /** A replay's results may all be saved already, but only their traces say what the recovery took. Its first report shows that. */
    private List<ResultTrace> tracesToSave(Report.Published offered, Report.Published news) {
        int traced = tracedIncarnations.getOrDefault(offered.shard(), ExecutionState.FIRST_INCARNATION);
        return offered.incarnation() > traced ? offered.traces() : news.traces();
    }

    /** Keeps a result that would disagree with the saved one, mend it, or end the keeping of chunks that a replay has stored again. */
    private Report.Published withoutSaved(Report.Published published) {
        ResultList known = ResultList.of(saved());
        Set<String> settled = new HashSet<>();
        for (SavedResult result : published.results()) {
            SavedResult earlier = known.named(result.name());
            if (earlier != null
                    && earlier.standsFor(result)
                    && earlier.chunks().stream().map(BlobRef::sha256).noneMatch(openChunks::containsKey)) {
                settled.add(result.name());
            }
        }
        return settled.isEmpty() ? published : published.only(name -> !settled.contains(name));
    }

    /** A proposal may be over as soon as it is made, and must then not begin this again. */
    private void takeTurns() {
        if (!isTakingTurns) {
            isTakingTurns = true;
            try {
                for (var turn = saves.next(); turn.isPresent(); turn = saves.next()) {
                    hear(turn.get().node(), turn.get().published());
                }
            } finally {
                isTakingTurns = false;
            }
        }
    }

    /** Proposes a command that names chunks, and has the shard store again any that too few machines hold. */
    private void record(RunCommand command, int node, int shard, int incarnation, Consumer<Fate> whenOver) {
        var _ = proposer.propose(command).whenComplete((_, failure) -> {
            List<BlobRef> lacking = TooFewCopiesException.blobsOf(failure);
            if (!lacking.isEmpty()) {
                network.toHost(node, new Direction.StoreAgain(shard, incarnation, lacking).toPacket());
            }
            Fate fate = failure == null ? Fate.APPLIED : lacking.isEmpty() ? Fate.UNKNOWN : Fate.TOO_FEW_COPIES;
            proposer.underLock(() -> whenOver.accept(fate));
        });
    }
}
