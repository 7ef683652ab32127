package idem.cluster.ledger;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.verifier.stored.Tag;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leaders that wrote a ledger. Two histories count through the same terms and versions, but not the same nonces.
 *
 * @param recovered where the latest recovery ended
 * @param forkedAt a node whose disk was told of entries that this history lacks, once one has been met
 * @param recoveredAtMs when the latest recovery ended, or 0. It rises with each recovery, and orders those of different histories.
 */
public record LeaderHistory(
        @Tag(1) List<Reign> reigns,
        @Tag(2) Point recovered,
        @Tag(3) @Nullable Address forkedAt,
        @Tag(4) long recoveredAtMs) {
    public static final LeaderHistory EMPTY = new LeaderHistory(List.of(), Point.START, null);

    public LeaderHistory(List<Reign> reigns, Point recovered, @Nullable Address forkedAt) {
        this(reigns, recovered, forkedAt, 0);
    }

    /**
     * One leader's entries.
     *
     * @param nonce is random
     * @param firstVersion of the ledger that it wrote
     */
    public record Reign(@Tag(1) long nonce, @Tag(2) long firstVersion) {}

    /** A version of the ledger, and the nonce of the leader that wrote it. */
    public record Point(@Tag(1) long nonce, @Tag(2) long version) {
        public static final Point START = new Point(0, 0);
    }

    /** Returns the nonce of the latest leader, or 0 if there has been none. */
    public long latestNonce() {
        return reigns.isEmpty() ? 0 : reigns.getLast().nonce();
    }

    public Set<Long> nonces() {
        return reigns.stream().map(Reign::nonce).collect(Collectors.toSet());
    }

    /** Says whether the ledger, which is now at {@code latestVersion}, passed through a version under that leader. */
    public boolean includes(long nonce, long version, long latestVersion) {
        long last = latestVersion;
        for (Reign reign : reigns.reversed()) {
            if (reign.nonce() == nonce) {
                return version <= last;
            }
            last = reign.firstVersion() - 1;
        }
        return nonce == 0;
    }

    /** Says whether another history has a point under one of these leaders that this one left before, and a recovery has followed that. */
    public boolean wasRecoveredAfterPartingFrom(Point other) {
        return IntStream.range(1, reigns.size())
                .anyMatch(next -> reigns.get(next - 1).nonce() == other.nonce()
                        && reigns.get(next).firstVersion() <= Math.min(other.version(), recovered.version()));
    }

    /** Says whether a recovery has made or kept the group that has this history in that generation. */
    public boolean followsRecovery(ClusterGeneration generation) {
        return !generation.equals(ClusterGeneration.FIRST) || !recovered.equals(Point.START);
    }

    /** Returns a leader history that knows only the latest few leaders. */
    public LeaderHistory latest(int count) {
        return new LeaderHistory(
                List.copyOf(reigns.subList(Math.max(0, reigns.size() - count), reigns.size())),
                recovered,
                forkedAt,
                recoveredAtMs);
    }

    LeaderHistory begin(long nonce, long version) {
        return nonce == latestNonce()
                ? this
                : new LeaderHistory(
                        Stream.concat(reigns.stream(), Stream.of(new Reign(nonce, version)))
                                .toList(),
                        recovered,
                        forkedAt,
                        recoveredAtMs);
    }

    /** An entry without a time must give what an imported snapshot that includes it does. */
    LeaderHistory recover(long version, long atMs) {
        return new LeaderHistory(
                reigns,
                new Point(latestNonce(), version),
                forkedAt,
                atMs == 0 ? recoveredAtMs : Math.max(atMs, recoveredAtMs + 1));
    }

    LeaderHistory fork(Address node) {
        return new LeaderHistory(reigns, recovered, node, recoveredAtMs);
    }
}
