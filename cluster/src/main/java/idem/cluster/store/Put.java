package idem.cluster.store;

import idem.cluster.net.DistinctLog;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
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
    private static final long UNWRITABLE_RETRY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long POLL_MS = 100;

    private final Disks disks;
    private final Content content;
    private final Supplier<List<Disk>> candidates;
    private final Map<Integer, Upload> uploads = new LinkedHashMap<>();
    private final Set<Upload> givenUp = new HashSet<>();
    private final SequencedMap<Disk, String> refusals = new LinkedHashMap<>();
    private final Semaphore ended = new Semaphore(0);
    private long patienceNs;

    /** Takes the disks to try, best first; it asks again whenever it needs another. */
    Put(Disks disks, Content content, Supplier<List<Disk>> candidates) {
        this.disks = disks;
        this.content = content;
        this.candidates = candidates;
        this.patienceNs = FIRST_PATIENCE_NS + content.syncAllowanceNs();
    }

    /** Fails if too few disks have room, which is how new work is refused. */
    BlobRef awaitQuorumOrRefusal() throws InterruptedException, IOException {
        while (!advance()) {
            Optional<String> shortage = shortage();
            if (shortage.isPresent()) {
                throw new IOException(shortage.get());
            }
        }
        return stored();
    }

    /** Waits for room if need be, so that a run that has begun outlasts full disks. */
    BlobRef awaitQuorum(DistinctLog log) throws InterruptedException {
        boolean reported = false;
        while (!advance()) {
            Optional<String> shortage = reported ? Optional.empty() : shortage();
            shortage.ifPresent(why -> log.report("a run is waiting: " + why));
            reported |= shortage.isPresent();
        }
        return stored();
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

    /** Keeps the uploads going for a moment, and says whether enough of them have been synced. */
    private boolean advance() throws InterruptedException {
        giveUpOnStalls();
        startUploads(disks.copies());
        var _ = ended.tryAcquire(POLL_MS, TimeUnit.MILLISECONDS);
        return machinesOf(inState(Upload.State.SYNCED)).size() >= quorum();
    }

    private int quorum() {
        return disks.copies() / 2 + 1;
    }

    private BlobRef stored() {
        return new BlobRef(content.sha256(), content.bytes().length, holders(disks.copies()));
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
            if (isWorthTrying(disk) && machines.size() < copies && machines.add(disk.machine())) {
                Upload upload = new Upload(disks, disk, content, ended);
                uploads.put(disk.id(), upload);
                Thread.startVirtualThread(upload);
            }
        }
    }

    private boolean isWorthTrying(Disk disk) {
        Upload earlier = uploads.get(disk.id());
        return earlier == null
                || (earlier.state() == Upload.State.UNANSWERED && earlier.idleNs() > RETRY_AFTER_NS)
                || (earlier.state() == Upload.State.UNWRITABLE && earlier.idleNs() > UNWRITABLE_RETRY_NS);
    }

    /** Says why, if so many disks have refused the blob that the rest are no quorum. */
    private Optional<String> shortage() {
        inState(Upload.State.UNWRITABLE).forEach(upload -> refusals.put(upload.disk(), upload.why()));
        inState(Upload.State.SYNCED).map(Upload::disk).forEach(refusals::remove);
        if (refusals.isEmpty()) {
            return Optional.empty();
        }
        long able = disks.directory().known().stream()
                .filter(disk -> !refusals.containsKey(disk))
                .map(Disk::machine)
                .distinct()
                .count();
        return able >= quorum()
                ? Optional.empty()
                : Optional.of("fewer than " + quorum() + " machines can store any more ("
                        + refusals.firstEntry().getValue() + "); free some space, or add nodes");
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
