package idem.cluster.leader;

import idem.cluster.ledger.Ledger;
import idem.cluster.store.BlobCatalogue.Deletion;
import idem.engine.ports.BlobRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Remembers the blobs of the runs that have lately left the ledger, so that they are collected sooner than other garbage. It is thread-safe. */
final class DeletedBlobs {
    /** Every live disk is surveyed in this time, up to a million blobs. What is missed goes as other garbage does. */
    private static final long REMEMBERED_NS = TimeUnit.MINUTES.toNanos(5);

    private final List<Deletion> recent = new ArrayList<>();
    private Ledger seen;

    DeletedBlobs(Ledger first) {
        seen = first;
    }

    /** A ledger may be older than the last one. */
    synchronized List<Deletion> upTo(Ledger ledger, long nowNs) {
        if (ledger.version() > seen.version()) {
            Set<String> hashes = seen.runs().stream()
                    .filter(run -> ledger.run(run.id()).isEmpty())
                    .flatMap(run -> run.blobs().map(BlobRef::sha256))
                    .collect(Collectors.toUnmodifiableSet());
            if (!hashes.isEmpty()) {
                recent.add(new Deletion(nowNs, hashes));
            }
            seen = ledger;
        }
        recent.removeIf(deletion -> nowNs - deletion.atNs() > REMEMBERED_NS);
        return List.copyOf(recent);
    }
}
