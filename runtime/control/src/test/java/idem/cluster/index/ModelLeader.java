package idem.cluster.index;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Origin;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.IndexSummary;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers one index as a new leader does, and counts the bytes that go to and fro. */
final class ModelLeader {
    private static final AtomicLong NONCES = new AtomicLong(1);
    private static final int MOST_ROUNDS = 1000;

    Ledger ledger;
    long bytes;
    boolean hearsAWorker;

    @Nullable
    IndexSummary report;

    private final IndexSource source = new IndexSource(NONCES.addAndGet(2));
    private final IndexExchange exchange;

    ModelLeader(ResultIndex index, Ledger ledger) {
        this.ledger = ledger;
        exchange = new IndexExchange(index);
    }

    /** Makes the entry of a run that has stopped with so many results, whose blobs are named after it. */
    static Entry.Submit stoppedRun(String identity, int results) {
        List<SavedResult> saved = IntStream.range(0, results)
                .mapToObj(n -> new SavedResult("r" + n, new BlobRef(identity + "/" + n, n, List.of())))
                .toList();
        return new Entry.Submit(identity, Origin.UNKNOWN, RunState.stopped(Phase.CANCELLED, saved, null, ""), 1);
    }

    ModelLeader apply(Entry entry) {
        ledger = ledger.apply(entry);
        return this;
    }

    /** Goes on until the index would ask no more, and returns the bytes that this took. */
    long catchUp() throws IOException {
        long before = bytes;
        for (int round = 0; answerOnce() != IndexExchange.Lag.NONE; round++) {
            if (round == MOST_ROUNDS) {
                throw new AssertionError("the index never stops asking");
            }
        }
        return bytes - before;
    }

    IndexExchange.Lag answerOnce() throws IOException {
        Request.UpdateIndex request = hearsAWorker ? exchange.request(0).onAWorkersWord(false) : exchange.request(0);
        if (!ledger.deletions().tombstones().include(request.tombstones())) {
            apply(new Entry.AddTombstones(request.tombstones()));
        }
        Reply.IndexUpdates reply = source.answer(request, ledger, ahead -> report = ahead);
        bytes += Calls.REQUESTS.encode(request).length + Calls.REPLIES.encode(reply).length;
        return exchange.take(request, reply);
    }
}
