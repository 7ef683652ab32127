package idem.cluster.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Has disks delete what nothing needs. Whoever names a blob holds it first, and a disk deletes none that has been held since it was
 * scanned. So the waits here only spare somebody another upload. Only the repairer's loop may call it.
 */
final class Collector {
    /** A blob is stored before the control state names it. Whoever takes longer than this holds it, or must store it again. */
    static final Duration ORPHAN_AGE = Duration.ofMinutes(30);

    /** A live client holds its blobs every few seconds, so a full disk need not wait long for those of one that was killed. */
    private static final int TIMES_SOONER_WHEN_FULL = 30;

    /** A blob that is known to be garbage waits only for a client that shares it to hold it again. */
    private static final int TIMES_SOONER_WHEN_SPENT = 120;

    private final Disks disks;
    private final long orphanAgeMs;

    Collector(Disks disks, Duration orphanAge) {
        this.disks = disks;
        orphanAgeMs = orphanAge.toMillis();
    }

    /** Says whether more of the disk's copies will be due within seconds. */
    boolean collect(DiskLister.Scan scan, Predicate<String> isKept, BlobCatalogue.Wanted wanted, boolean sparesStarts) {
        BlobCatalogue.Disposal disposal = wanted.disposal();
        boolean moreSoon = false;
        for (BlobAnswer.Stock page : scan.pages()) {
            List<DurableCopy> orphans = new ArrayList<>();
            for (DurableCopy copy : page.durable()) {
                String sha256 = copy.sha256();
                if (isKept.test(sha256) || !disposal.allows(sha256)) {
                    continue;
                }
                long ageMs = page.nowMs() - copy.writtenMs();
                boolean isSpent = page.expired().contains(sha256)
                        || disposal.wasDeletedAfter(scan.begunNs() - TimeUnit.MILLISECONDS.toNanos(ageMs), sha256);
                int timesSooner = isSpent ? TIMES_SOONER_WHEN_SPENT : page.wantsRoom() ? TIMES_SOONER_WHEN_FULL : 1;
                if (ageMs > orphanAgeMs / timesSooner || disposal.givenUp().contains(sha256)) {
                    orphans.add(copy);
                } else if (isSpent) {
                    moreSoon = true;
                }
            }
            List<Long> ended = page.checkpointedRuns().stream()
                    .filter(run -> !wanted.runningRuns().contains(run))
                    .toList();
            if (!ended.isEmpty() || !orphans.isEmpty()) {
                var _ = disks.ask(
                        scan.disk(), new BlobRequest.Collect(ended, orphans, sparesStarts), Disks.LONG_TIMEOUT);
            }
        }
        return moreSoon;
    }
}
