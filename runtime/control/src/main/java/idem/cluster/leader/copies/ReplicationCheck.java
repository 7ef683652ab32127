package idem.cluster.leader.copies;

import idem.cluster.leader.Term;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.store.BlobCatalogue;
import idem.cluster.store.Holders;
import idem.cluster.store.ReplicationPolicy;
import idem.engine.ports.BlobRef;
import idem.engine.ports.TooFewCopiesException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Lets the ledger name only what is there now. A blob may have been stored long ago, as while there was no leader, and
 * since have been collected, or have gone with its disks. So its holders are asked just before the entry is proposed.
 * Only the control thread may call it.
 */
public final class ReplicationCheck {
    /** A copy that was read back so lately, as each is when it is written, is not read again. */
    private static final Duration READ_WITHIN = Duration.ofSeconds(10);

    private static final Duration EVER = Duration.ofMillis(Long.MAX_VALUE);

    /** Gigabytes take long to store, and reading the first of them back would take as long again, so they are allowed more. */
    private static final long SLOWEST_BYTES_PER_SECOND = 1 << 20;

    /** If a commit takes longer, the holders are asked again before anybody is told that it may drop its bytes. */
    private static final long STALE_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long GIVEN_UP_FOR_NS = TimeUnit.MINUTES.toNanos(1);

    private final Term term;
    private final Holders holders;
    private final CurrentPolicy policy;
    private final Set<Naming> namings = new LinkedHashSet<>();
    private final Set<Inquiry> inquiries = new LinkedHashSet<>();
    private final Map<String, Long> givenUpNs = new HashMap<>();
    private Roster seen = Ledger.EMPTY.roster();

    public ReplicationCheck(Term term, Holders holders, CurrentPolicy policy) {
        this.term = term;
        this.holders = holders;
        this.policy = policy;
    }

    /** Stops waiting for the holders that are no longer live. A shard can't store its results elsewhere until it has been told. */
    public void tick(Roster roster) {
        if (!inquiries.isEmpty() && !roster.equals(seen)) {
            List.copyOf(inquiries).forEach(Inquiry::judge);
        }
        seen = roster;
    }

    /** Has an entry committed, or fails with {@link TooFewCopiesException}. */
    public CompletableFuture<Ledger> name(List<BlobRef> blobs, Supplier<CompletableFuture<Ledger>> commit) {
        return name(blobs, Set.of(), commit);
    }

    /**
     * Does the same where the ledger has named some of the blobs already, and so has had them repaired. Their holders need not read
     * them back, which would take too long for all of a large result.
     */
    public CompletableFuture<Ledger> name(
            List<BlobRef> blobs, Set<BlobRef> named, Supplier<CompletableFuture<Ledger>> commit) {
        return hold(blobs, named, naming -> {
            naming.proposedAt = term.ledger().version();
            return commit.get();
        });
    }

    /** Spares some blobs during work that names none, and so holds up no drain. It fails as {@link #name} does if they go all the same. */
    public <T> CompletableFuture<T> spare(List<BlobRef> blobs, Supplier<CompletableFuture<T>> work) {
        return hold(blobs, Set.of(), _ -> work.get());
    }

    private <T> CompletableFuture<T> hold(
            List<BlobRef> blobs, Set<BlobRef> named, Function<Naming, CompletableFuture<T>> work) {
        Naming naming = new Naming(blobs);
        namings.add(naming);
        blobs.forEach(blob -> givenUpNs.remove(blob.sha256()));
        long begunNs = term.loop().nanoTime();
        return new Inquiry(blobs, named, this::isQuorum)
                .ask()
                .thenCompose(_ -> work.apply(naming))
                .thenCompose(result -> term.loop().nanoTime() - begunNs < STALE_NS
                        ? CompletableFuture.completedFuture(result)
                        : new Inquiry(blobs, named, this::isQuorum).ask().thenApply(_ -> result))
                .whenCompleteAsync((_, _) -> namings.remove(naming), term.loop());
    }

    /** Yields the hashes of those of the ledger's blobs that none of the given holders says it has. */
    CompletableFuture<Set<String>> withoutACopy(List<BlobRef> blobs) {
        return shortOfCopies(blobs, (_, disks) -> !disks.isEmpty(), () -> true);
    }

    /** Yields the hashes of those of the ledger's blobs that too few of the given holders say they have. It stops asking once that is not wanted. */
    public CompletableFuture<Set<String>> shortOfCopies(
            List<BlobRef> blobs, BiPredicate<BlobRef, List<Integer>> areEnough, BooleanSupplier isWanted) {
        Set<String> hashes = new HashSet<>();
        CompletableFuture<?> asked = CompletableFuture.completedFuture(null);
        for (List<BlobRef> page : blobs.stream()
                .gather(Gatherers.windowFixed(IndexUpdate.MOST_RESULTS))
                .toList()) {
            asked = asked.thenComposeAsync(
                    _ -> !isWanted.getAsBoolean()
                            ? CompletableFuture.failedFuture(new CancellationException())
                            : new Inquiry(page, Set.of(), _ -> areEnough).look().exceptionally(failure -> {
                                TooFewCopiesException.blobsOf(failure).forEach(blob -> hashes.add(blob.sha256()));
                                return null;
                            }),
                    term.loop());
        }
        return asked.thenApply(_ -> hashes);
    }

    /** Says whether an entry is on its way whose copies were counted before the ledger had reached a version. */
    public boolean isNamingFromBefore(long version) {
        return namings.stream().anyMatch(naming -> naming.proposedAt < version);
    }

    /** Says whether a new cluster's nodes are still joining, and those that have could not make a quorum. */
    public boolean awaitsMachines() {
        return !policy.get().canSave();
    }

    public void giveUp(List<String> hashes) {
        hashes.forEach(sha256 -> givenUpNs.put(sha256, term.loop().nanoTime()));
    }

    public BlobCatalogue.Disposal disposal(boolean halted, List<BlobCatalogue.Deletion> deletions) {
        givenUpNs.values().removeIf(sinceNs -> term.loop().nanoTime() - sinceNs > GIVEN_UP_FOR_NS);
        return new BlobCatalogue.Disposal(
                halted,
                namings.stream()
                        .flatMap(naming -> naming.blobs.stream())
                        .map(BlobRef::sha256)
                        .collect(Collectors.toSet()),
                Set.copyOf(givenUpNs.keySet()),
                deletions);
    }

    private BiPredicate<BlobRef, List<Integer>> isQuorum(Roster roster) {
        ReplicationPolicy now = policy.of(roster);
        return (_, disks) -> now.quorum().isMetBy(disks)
                && !(policy.isBinding() && now.nextQuorum().wantsMoreThan(disks));
    }

    private static final class Naming {
        final List<BlobRef> blobs;
        long proposedAt = Long.MAX_VALUE;

        Naming(List<BlobRef> blobs) {
            this.blobs = blobs;
        }
    }

    /** Asks every holder, and ends as soon as enough have answered. */
    private final class Inquiry {
        private final List<BlobRef> blobs;
        private final Set<BlobRef> named;

        /** Says which disks are enough. */
        private final Function<Roster, BiPredicate<BlobRef, List<Integer>>> rule;

        private final Map<String, List<NodeRecord>> witnesses = new HashMap<>();
        private final CompletableFuture<Void> verdict = new CompletableFuture<>();
        private final List<NodeRecord> awaited = new ArrayList<>();

        Inquiry(List<BlobRef> blobs, Set<BlobRef> named, Function<Roster, BiPredicate<BlobRef, List<Integer>>> rule) {
            this.rule = rule;
            this.named = named;
            this.blobs = blobs;
        }

        CompletableFuture<Void> ask() {
            List<BlobRef> fresh =
                    blobs.stream().filter(blob -> !named.contains(blob)).toList();
            ask(
                    fresh,
                    READ_WITHIN.plusSeconds(
                            fresh.stream().mapToLong(BlobRef::size).sum() / SLOWEST_BYTES_PER_SECOND));
            ask(
                    blobs.stream()
                            .filter(named::contains)
                            .map(term.ledger()::locate)
                            .toList(),
                    EVER);
            judge();
            return verdict;
        }

        CompletableFuture<Void> look() {
            ask(blobs, Holders.ONLY_LOOK);
            judge();
            return verdict;
        }

        private void ask(List<BlobRef> some, Duration readWithin) {
            Roster roster = term.ledger().roster();
            Holders.byDisk(some).forEach((disk, held) -> {
                NodeRecord node = roster.disk(disk).orElse(null);
                if (node != null && node.isLive()) {
                    awaited.add(node);
                    var _ = holders.ask(node.asDisk(), held, readWithin)
                            .thenAcceptAsync(hashes -> hear(node, hashes), term.loop());
                }
            });
        }

        private void hear(NodeRecord node, List<String> hashes) {
            awaited.remove(node);
            if (!verdict.isDone()) {
                hashes.forEach(sha256 -> witnesses
                        .computeIfAbsent(sha256, _ -> new ArrayList<>())
                        .add(node));
                judge();
            }
        }

        private void judge() {
            Roster roster = term.ledger().roster();
            BiPredicate<BlobRef, List<Integer>> areEnough = rule.apply(roster);
            List<BlobRef> lacking = blobs.stream()
                    .filter(blob -> !areEnough.test(blob, disksWith(blob, roster)))
                    .toList();
            inquiries.remove(this);
            if (lacking.isEmpty()) {
                verdict.complete(null);
            } else if (awaited.stream()
                    .noneMatch(node ->
                            roster.disk(node.disk()).filter(NodeRecord::isLive).isPresent())) {
                verdict.completeExceptionally(new TooFewCopiesException(lacking));
            } else {
                inquiries.add(this);
            }
        }

        /** A disk that has been started again since it answered may have come back old. */
        private List<Integer> disksWith(BlobRef blob, Roster roster) {
            return witnesses.getOrDefault(blob.sha256(), List.of()).stream()
                    .filter(witness -> roster.disk(witness.disk())
                            .filter(now -> now.node() == witness.node())
                            .isPresent())
                    .map(NodeRecord::disk)
                    .toList();
        }
    }
}
