package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gets one blob onto a majority of its machines, and blocks its virtual thread until then.
 *
 * <p>It keeps three uploads going. One that fails or stalls is replaced by an upload to the next disk, though it still
 * counts if it succeeds after all. Patience doubles with each replacement for a stall, so that a cluster in which every
 * disk is slow is not given ever more to write.
 */
final class Put {
    private static final long FIRST_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long RETRY_AFTER_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long POLL_MS = 100;

    private final Disks disks;
    private final Content content;
    private final Supplier<List<Disk>> candidates;
    private final Map<Integer, Upload> uploads = new LinkedHashMap<>();
    private final Set<Upload> givenUp = new HashSet<>();
    private final Semaphore ended = new Semaphore(0);
    private long patienceNs;

    /** Takes the disks to try, best first; it asks again whenever it needs another. */
    Put(Disks disks, Content content, Supplier<List<Disk>> candidates) {
        this.disks = disks;
        this.content = content;
        this.candidates = candidates;
        this.patienceNs = FIRST_PATIENCE_NS + content.syncAllowanceNs();
    }

    /** Waits for one of a limited number of turns first. */
    BlobRef awaitQuorum(Semaphore turns) throws InterruptedException, IOException {
        turns.acquire();
        try {
            return awaitQuorum();
        } finally {
            turns.release();
        }
    }

    BlobRef awaitQuorum() throws InterruptedException, IOException {
        while (true) {
            int copies = disks.copies();
            int quorum = copies / 2 + 1;
            if (machinesOf(inState(Upload.State.SYNCED)).size() >= quorum) {
                return new BlobRef(content.sha256(), content.bytes().length, holders(copies));
            }
            failIfTooFewHaveRoom(quorum);
            giveUpOnStalls();
            startUploads(copies);
            var _ = ended.tryAcquire(POLL_MS, TimeUnit.MILLISECONDS);
        }
    }

    /** Waits for the uploads that trail the quorum, and says whether every holder has its copy. */
    boolean awaitAll(BlobRef blob) throws InterruptedException {
        for (int holder : blob.holders()) {
            Upload upload = Objects.requireNonNull(uploads.get(holder));
            while (upload.state() == Upload.State.SENDING) {
                if (upload.isStalled(patienceNs)) {
                    disks.shun(upload.disk());
                }
                var _ = ended.tryAcquire(POLL_MS, TimeUnit.MILLISECONDS);
            }
            if (upload.state() != Upload.State.SYNCED) {
                return false;
            }
        }
        return true;
    }

    private void giveUpOnStalls() {
        List<Upload> stalled =
                hopeful().filter(upload -> upload.isStalled(patienceNs)).toList();
        stalled.forEach(upload -> disks.shun(upload.disk()));
        if (givenUp.addAll(stalled)) {
            patienceNs *= 2;
        }
    }

    private void startUploads(int copies) {
        Set<String> machines = machinesOf(hopeful());
        if (machines.size() >= copies) {
            return;
        }
        for (Disk disk : candidates.get()) {
            Upload earlier = uploads.get(disk.id());
            boolean worthTrying = earlier == null
                    || (earlier.state() == Upload.State.UNANSWERED && earlier.idleNs() > RETRY_AFTER_NS);
            if (worthTrying && machines.size() < copies && machines.add(disk.machine())) {
                Upload upload = new Upload(disks, disk, content, ended);
                uploads.put(disk.id(), upload);
                Thread.startVirtualThread(upload);
            }
        }
    }

    private void failIfTooFewHaveRoom(int quorum) throws IOException {
        List<Upload> refused = inState(Upload.State.UNWRITABLE).toList();
        if (refused.isEmpty()) {
            return;
        }
        Set<Disk> full = refused.stream().map(Upload::disk).collect(Collectors.toSet());
        if (disks.directory().known().stream()
                        .filter(disk -> !full.contains(disk))
                        .map(Disk::machine)
                        .distinct()
                        .count()
                < quorum) {
            throw new IOException("fewer than " + quorum + " machines can store " + content.bytes().length
                    + " more bytes (" + refused.getFirst().why() + "); free some space, or add nodes");
        }
    }

    /** Returns the synced disks, and then the likeliest of the others, one for each machine. */
    private List<Integer> holders(int copies) {
        Map<String, Integer> byMachine = new LinkedHashMap<>();
        Stream.of(inState(Upload.State.SYNCED), hopeful(), inState(Upload.State.SENDING))
                .flatMap(Function.identity())
                .forEach(upload -> byMachine.putIfAbsent(
                        upload.disk().machine(), upload.disk().id()));
        return byMachine.values().stream().limit(copies).toList();
    }

    private Stream<Upload> hopeful() {
        return uploads.values().stream().filter(upload -> switch (upload.state()) {
            case SYNCED -> !disks.directory().isRetired(upload.disk().id());
            case SENDING -> !givenUp.contains(upload);
            case UNANSWERED, UNWRITABLE -> false;
        });
    }

    private Stream<Upload> inState(Upload.State state) {
        return uploads.values().stream()
                .filter(upload -> upload.state() == state
                        && !disks.directory().isRetired(upload.disk().id()));
    }

    private static Set<String> machinesOf(Stream<Upload> uploads) {
        return uploads.map(upload -> upload.disk().machine()).collect(Collectors.toCollection(HashSet::new));
    }
}
