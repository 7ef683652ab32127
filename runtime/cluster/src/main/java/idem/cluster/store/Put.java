package idem.cluster.store;

import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets one blob onto a majority of its machines. The leader records a lasting blob only if that majority is of machines that
 * stay, as far as so many are live, so the put of one waits for the same.
 *
 * <p>It keeps three uploads going. One that fails or stalls is replaced by an upload to the next disk, though it still
 * counts if it succeeds after all. Patience doubles with each replacement for a stall, so that a cluster in which every
 * disk is slow is not given ever more to write.
 */
final class Put {
    private static final long FIRST_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long UNWRITABLE_RETRY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

    private final Disks disks;
    private final Content content;
    private final Supplier<List<Disk>> candidates;
    private final Map<Integer, Upload> uploads = new LinkedHashMap<>();
    private final Set<Upload> givenUp = new HashSet<>();
    private final SequencedMap<Disk, String> refusals = new LinkedHashMap<>();
    private final Operation<BlobRef> operation;
    private final Consumer<String> onShortage;
    private final CompletableFuture<Boolean> fullyHeld = new CompletableFuture<>();
    private long patienceNs;
    private boolean wasShort;
    private @Nullable BlobRef stored;

    /**
     * Begins at once.
     *
     * @param candidates the disks to try, best first; it asks again whenever it needs another
     * @param onShortage is told, once, if too few disks have room. The put waits for room unless that ends it.
     */
    Put(
            Operation<BlobRef> operation,
            Disks disks,
            Content content,
            Supplier<List<Disk>> candidates,
            Consumer<String> onShortage) {
        this.operation = operation;
        this.disks = disks;
        this.content = content;
        this.candidates = candidates;
        this.onShortage = onShortage;
        this.patienceNs = FIRST_PATIENCE_NS + content.syncAllowanceNs();
        reviewRegularly();
    }

    /** Completes when the uploads that trail the quorum have ended, and says whether every holder has its copy. */
    CompletableFuture<Boolean> fullyHeld() {
        return fullyHeld;
    }

    /** Runs {@code action} once every upload has ended or stalled. */
    void whenAtRest(Runnable action) {
        if (inState(Upload.State.SENDING).allMatch(upload -> upload.isStalled(patienceNs))) {
            action.run();
        } else {
            var _ = disks.loop().after(BETWEEN_LOOKS, () -> whenAtRest(action));
        }
    }

    private void reviewRegularly() {
        review();
        operation.after(Timeouts.RETRY, this::reviewRegularly);
    }

    private void review() {
        if (machinesOf(inState(Upload.State.SYNCED)).size() >= quorum()
                && machinesOf(staying(inState(Upload.State.SYNCED))).size() >= stayingQuorum()) {
            stored = new BlobRef(content.sha256(), content.bytes().length, holders(disks.copies()));
            operation.result.complete(stored);
            reviewTrailing();
            // A disk that stalls behind the quorum is shunned too, so that the next put passes it over.
            Loop.Timer stall =
                    disks.loop().after(Duration.ofNanos(patienceNs).plus(Timeouts.RETRY), this::giveUpOnStalls);
            var _ = fullyHeld.thenRun(stall::cancel);
            return;
        }
        Optional<String> shortage = wasShort ? Optional.empty() : shortage();
        shortage.ifPresent(onShortage);
        wasShort |= shortage.isPresent();
        giveUpOnStalls();
        startUploads(disks.copies());
    }

    private void uploadEnded() {
        operation.run(this::review);
        reviewTrailing();
    }

    private void reviewTrailing() {
        if (stored != null) {
            List<Upload.State> states = stored.holders().stream()
                    .map(holder -> Objects.requireNonNull(uploads.get(holder)).state())
                    .toList();
            if (!states.contains(Upload.State.SENDING)) {
                fullyHeld.complete(states.stream().allMatch(Upload.State.SYNCED::equals));
            }
        }
    }

    private int quorum() {
        return disks.copies() / 2 + 1;
    }

    private long stayingQuorum() {
        return machinesUpToQuorum(disks.directory().live().stream().filter(this::stays));
    }

    private long machinesUpToQuorum(Stream<Disk> some) {
        return some.map(Disk::machine).distinct().limit(quorum()).count();
    }

    /** Any disk will do for a checkpoint, which a later one replaces. */
    private boolean stays(Disk disk) {
        return content.shelf() instanceof Shelf.Checkpoint || !disks.directory().isDraining(disk.id());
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
        Set<String> staying = machinesOf(staying(hopeful()));
        long stayingQuorum = stayingQuorum();
        if (machines.size() >= copies && staying.size() >= stayingQuorum) {
            return;
        }
        for (Disk disk : candidates.get()) {
            boolean addsCopy = machines.size() < copies && !machines.contains(disk.machine());
            boolean addsStaying = staying.size() < stayingQuorum && stays(disk) && !staying.contains(disk.machine());
            if ((addsCopy || addsStaying) && isWorthTrying(disk)) {
                machines.add(disk.machine());
                if (stays(disk)) {
                    staying.add(disk.machine());
                }
                uploads.put(disk.id(), new Upload(disks, disk, content, this::uploadEnded));
            }
        }
    }

    private boolean isWorthTrying(Disk disk) {
        Upload earlier = uploads.get(disk.id());
        return earlier == null
                || (earlier.state() == Upload.State.UNANSWERED && earlier.idleNs() > Timeouts.RETRY.toNanos())
                || (earlier.state() == Upload.State.UNWRITABLE && earlier.idleNs() > UNWRITABLE_RETRY_NS);
    }

    /** Says why, if so many disks have refused the blob that the rest are no quorum. */
    private Optional<String> shortage() {
        inState(Upload.State.UNWRITABLE).forEach(upload -> refusals.put(upload.disk(), upload.why()));
        inState(Upload.State.SYNCED).map(Upload::disk).forEach(refusals::remove);
        if (refusals.isEmpty()) {
            return Optional.empty();
        }
        List<Disk> able = disks.directory().known().stream()
                .filter(disk -> !refusals.containsKey(disk))
                .toList();
        String noMore = " machines can store any more (" + refusals.firstEntry().getValue() + ")";
        if (machinesUpToQuorum(able.stream()) < quorum()) {
            return Optional.of("fewer than " + quorum() + noMore + "; free some space, or add nodes");
        }
        return machinesUpToQuorum(able.stream().filter(this::stays)) < stayingQuorum()
                ? Optional.of("too few undrained" + noMore + "; free some space, add nodes, or undo a drain")
                : Optional.empty();
    }

    /** Returns the synced disks, those that stay first, and then the likeliest of the others, one for each machine. */
    private List<Integer> holders(int copies) {
        Map<String, Integer> byMachine = new LinkedHashMap<>();
        Stream.of(
                        staying(inState(Upload.State.SYNCED)),
                        inState(Upload.State.SYNCED),
                        hopeful(),
                        inState(Upload.State.SENDING))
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

    private Stream<Upload> staying(Stream<Upload> some) {
        return some.filter(upload -> stays(upload.disk()));
    }

    private static Set<String> machinesOf(Stream<Upload> uploads) {
        return uploads.map(upload -> upload.disk().machine()).collect(Collectors.toCollection(HashSet::new));
    }
}
