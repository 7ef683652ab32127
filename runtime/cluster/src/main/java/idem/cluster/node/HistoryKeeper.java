package idem.cluster.node;

import idem.cluster.index.HistoryFile;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.Lineage;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Departure;
import idem.cluster.protocol.DiskHistory;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps a disk's {@link HistoryFile}. If the disk left a history with results in doubt, it asks the voters which ones they
 * left, and strands those whose runs stopped only in another. The leader then finds that the disk is ahead.
 */
final class HistoryKeeper implements AutoCloseable {
    private final HistoryFile file;
    private final ResultIndex index;
    private final Calls calls;
    private final Loop loop;
    private final List<Departure> departures;
    private final AtomicLong notedDraw;
    private final Map<Address, CompletableFuture<List<DiskHistory>>> answers = new ConcurrentHashMap<>();
    private volatile Set<Address> judgedWith = Set.of();
    private boolean closed;

    HistoryKeeper(HistoryFile file, ResultIndex index, Calls calls, Loop loop) {
        this.file = file;
        this.index = index;
        this.calls = calls;
        this.loop = loop;
        departures = file.departures();
        List<List<Lineage.Reign>> noted = file.successions();
        notedDraw =
                new AtomicLong(noted.isEmpty() ? 0 : noted.getLast().getLast().draw());
    }

    List<DiskHistory> pastHistories() {
        return departures.stream().map(Departure::history).toList();
    }

    /** It never blocks. A voter that does not answer is asked again with the next view. */
    void viewed(View view) {
        Lineage lineage = view.lineage();
        if (lineage.reigns().size() > 1 && notedDraw.getAndSet(lineage.latestDraw()) != lineage.latestDraw()) {
            var _ = loop.offload(() -> note(lineage.reigns()));
        }
        if (!judgedWith.containsAll(view.voters())
                && departures.stream().anyMatch(left -> !left.unconfirmed().isEmpty())) {
            answers.values().removeIf(CompletableFuture::isCompletedExceptionally);
            var _ = CompletableFuture.allOf(view.voters().stream()
                            .map(voter -> answers.computeIfAbsent(voter, this::ask))
                            .toArray(CompletableFuture<?>[]::new))
                    .whenComplete((_, _) -> {
                        var _ = loop.offload(this::judge);
                    });
        }
    }

    /** Lets a write that has begun end, so that the folder may be opened again or deleted. */
    @Override
    public synchronized void close() {
        closed = true;
    }

    private CompletableFuture<List<DiskHistory>> ask(Address voter) {
        return calls.send(voter, new Request.PastHistories(), Timeouts.SLOW_ANSWER)
                .thenApply(reply -> ((Reply.PastHistories) reply).histories());
    }

    private synchronized boolean note(List<Lineage.Reign> reigns) {
        if (!closed) {
            file.keep(reigns);
        }
        return !closed;
    }

    private synchronized boolean judge() throws IOException {
        Map<Address, List<DiskHistory>> heard = new HashMap<>();
        answers.forEach((voter, answer) -> {
            if (answer.state() == Future.State.SUCCESS) {
                heard.put(voter, answer.resultNow());
            }
        });
        List<DiskHistory> others = heard.values().stream().flatMap(List::stream).toList();
        if (!closed) {
            index.strand(departures.stream()
                    .flatMap(left -> left.strandedBy(others).stream())
                    .toList());
            judgedWith = heard.keySet();
        }
        return !closed;
    }
}
