package idem.cluster.leader.copies;

import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunRecord;
import idem.cluster.store.BlobCatalogue.Deletion;
import idem.engine.ports.BlobRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** Remembers the blobs of the runs that have lately left the ledger, so that they are collected sooner than other garbage. */
public final class DeletedBlobs {
    /** Every live disk is scanned in this time, up to a million blobs. What is missed goes as other garbage does. */
    private static final long REMEMBERED_NS = TimeUnit.MINUTES.toNanos(5);

    private final List<Deletion> recent = new ArrayList<>();
    private final Queue<RunRecord> gone = new ConcurrentLinkedQueue<>();
    private Ledger seen;

    public DeletedBlobs(Ledger first) {
        seen = first;
    }

    /** Must see each change, since a run may save results, or even come and go, between two rounds of collection. Only the control thread may call it. */
    public void follow(Ledger ledger) {
        if (ledger.version() > seen.version()) {
            gone.addAll(ledger.table().goneSince(seen.table()));
            seen = ledger;
        }
    }

    /** Goes through every result of the runs that have just left. May be called from any thread. */
    public synchronized List<Deletion> upTo(long nowNs) {
        Set<String> hashes = new HashSet<>();
        for (RunRecord run = gone.poll(); run != null; run = gone.poll()) {
            run.blobs().map(BlobRef::sha256).forEach(hashes::add);
        }
        if (!hashes.isEmpty()) {
            recent.add(new Deletion(nowNs, hashes));
        }
        recent.removeIf(deletion -> nowNs - deletion.atNs() > REMEMBERED_NS);
        return List.copyOf(recent);
    }
}
