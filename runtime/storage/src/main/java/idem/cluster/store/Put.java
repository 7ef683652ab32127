package idem.cluster.store;

import idem.cluster.store.BlobClient.Route;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.engine.ports.BlobRef;
import idem.engine.ports.DisksFullException;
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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets one blob onto the quorum that the {@link ReplicationPolicy} asks for.
 *
 * <p>It keeps an upload going for each copy of the policy's target. One that fails or stalls is replaced by an upload to the next disk, though it still
 * counts if it succeeds after all. Patience doubles with each replacement for a stall, so that a cluster in which every
 * disk is slow is not given ever more to write.
 */
final class Put {
    private static final long FIRST_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long UNWRITABLE_RETRY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long LAYER_WAITS_FOR_ROOM_NS = TimeUnit.SECONDS.toNanos(10);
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
    private final long beganNs;
    private Route route;
    private long patienceNs;
    private boolean wasShort;
    private @Nullable BlobRef stored;

    /**
     * Begins at once.
     *
     * @param candidates the disks to try, best first; it asks again whenever it needs another
     * @param onShortage is told, once, if too few disks have room. The put waits for room unless that ends it, though a layer waits only for a while.
     */
    Put(
            Operation<BlobRef> operation,
            Disks disks,
            Content content,
            Route route,
            Supplier<List<Disk>> candidates,
            Consumer<String> onShortage) {
        this.operation = operation;
        this.disks = disks;
        this.content = content;
        this.route = route;
        this.candidates = candidates;
        this.onShortage = onShortage;
        this.patienceNs = FIRST_PATIENCE_NS + content.syncAllowanceNs();
        beganNs = disks.loop().nanoTime();
        operation.atEnd(this::stopIfAbandoned);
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

    private void stopIfAbandoned() {
        if (stored == null && content.retentionClass() instanceof RetentionClass.Checkpoint) {
            uploads.values().forEach(Upload::stop);
        }
    }

    private void reviewRegularly() {
        review();
        operation.after(Timeouts.RETRY, this::reviewRegularly);
    }

    private void review() {
        ReplicationPolicy policy = disks.policy();
        CopyRule quorum = policy.quorum(content.retentionClass());
        CopyRule target = policy.target(content.retentionClass());
        if (quorum.isMetBy(idsOf(inState(Upload.State.SYNCED)))) {
            stored = new BlobRef(content.sha256(), content.bytes().length, holders(target));
            operation.result.complete(stored);
            reviewTrailing();
            // A disk that stalls behind the quorum is shunned too, so that the next put passes it over.
            Loop.Timer stall =
                    disks.loop().after(Duration.ofNanos(patienceNs).plus(Timeouts.RETRY), this::giveUpOnStalls);
            var _ = fullyHeld.thenRun(stall::cancel);
            return;
        }
        noteRefusals();
        if (content.retentionClass() instanceof RetentionClass.Checkpoint && hasLongLackedRoom(quorum)) {
            throw new DisksFullException(refusals.firstEntry().getValue());
        }
        Optional<String> shortage = wasShort ? Optional.empty() : shortage(quorum);
        shortage.ifPresent(onShortage);
        wasShort |= shortage.isPresent();
        giveUpOnStalls();
        startUploads(target);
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

    private void giveUpOnStalls() {
        List<Upload> stalled =
                hopeful().filter(upload -> upload.isStalled(patienceNs)).toList();
        stalled.forEach(upload -> disks.shun(upload.disk()));
        if (givenUp.addAll(stalled)) {
            patienceNs *= 2;
        }
    }

    private void startUploads(CopyRule target) {
        List<Integer> begun = idsOf(hopeful());
        if (!target.wantsMoreThan(begun)) {
            return;
        }
        List<Disk> further = target.additions(
                begun, candidates.get().stream().filter(this::isWorthTrying).toList());
        if (route == Route.RELAYED && uploads.isEmpty() && !further.isEmpty()) {
            // The best is mostly the same voter, whose link must not carry every blob.
            start(further.get(disks.loop().random().nextInt(further.size())), null);
        } else if (route == Route.DIRECT || begun.isEmpty()) {
            route = Route.DIRECT;
            further.forEach(disk -> start(disk, null));
        } else {
            inState(Upload.State.SYNCED).findFirst().ifPresent(first -> {
                route = Route.DIRECT;
                further.forEach(disk -> start(disk, first.disk()));
            });
        }
    }

    private void start(Disk disk, @Nullable Disk source) {
        uploads.put(disk.id(), new Upload(disks, disk, content, source, this::uploadEnded));
    }

    private boolean isWorthTrying(Disk disk) {
        Upload earlier = uploads.get(disk.id());
        return earlier == null
                || (earlier.state() == Upload.State.UNANSWERED && earlier.idleNs() > Timeouts.RETRY.toNanos())
                || (earlier.state() == Upload.State.UNWRITABLE && earlier.idleNs() > UNWRITABLE_RETRY_NS);
    }

    private void noteRefusals() {
        inState(Upload.State.UNWRITABLE).forEach(upload -> refusals.put(upload.disk(), upload.why()));
        uploads.values().stream().filter(Upload::isAccepted).map(Upload::disk).forEach(refusals::remove);
    }

    /** Disks that are away don't count, since they may stay away. */
    private boolean hasLongLackedRoom(CopyRule quorum) {
        return !refusals.isEmpty()
                && disks.loop().nanoTime() - beganNs > LAYER_WAITS_FOR_ROOM_NS
                && !quorum.isMetBy(disks.directory().live().stream()
                        .filter(disk -> !refusals.containsKey(disk))
                        .map(Disk::id)
                        .toList());
    }

    /** Says why, if so many disks have refused the blob that the rest are no quorum. */
    private Optional<String> shortage(CopyRule quorum) {
        return refusals.isEmpty()
                ? Optional.empty()
                : quorum.shortage(
                        refusals.keySet().stream().map(Disk::id).collect(Collectors.toSet()),
                        refusals.firstEntry().getValue());
    }

    /** Returns the synced disks, and then the likeliest of the others, as far as they add to the target. */
    private List<Integer> holders(CopyRule target) {
        List<Integer> synced = idsOf(inState(Upload.State.SYNCED));
        List<Disk> trailing = Stream.concat(hopeful(), inState(Upload.State.SENDING))
                .map(Upload::disk)
                .toList();
        return Stream.concat(
                        synced.stream(),
                        target.additions(synced, trailing).stream().map(Disk::id))
                .toList();
    }

    private Stream<Upload> hopeful() {
        return uploads.values().stream().filter(upload -> switch (upload.state()) {
            case SYNCED -> !disks.directory().isRetired(upload.disk().id());
            case SENDING -> !givenUp.contains(upload);
            case UNANSWERED, UNWRITABLE, STOPPED -> false;
        });
    }

    private Stream<Upload> inState(Upload.State state) {
        return uploads.values().stream()
                .filter(upload -> upload.state() == state
                        && !disks.directory().isRetired(upload.disk().id()));
    }

    private static List<Integer> idsOf(Stream<Upload> uploads) {
        return uploads.map(upload -> upload.disk().id()).toList();
    }
}
