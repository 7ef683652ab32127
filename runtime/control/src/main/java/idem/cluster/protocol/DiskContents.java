package idem.cluster.protocol;

import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunStarts;
import idem.cluster.ledger.Tombstones;
import idem.cluster.transport.Address;
import idem.engine.ports.BlobRef;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a data folder says of itself.
 *
 * @param runs as {@link RunListing#gatherByRun gathered}
 * @param copies the hashes of its durable blobs, whose bytes have not been checked
 * @param nodes the addresses of the members that it knows of
 * @param mayVote see {@link idem.cluster.ledger.Roster#mayVote}
 * @param lastRun the highest number that it knows to have been given out or skipped
 * @param recoveredAtMs the latest {@link idem.cluster.ledger.LeaderHistory#recoveredAtMs} of its replicas
 * @param unreadable the files and folders that could not be read whole
 */
public record DiskContents(
        List<RunListing> runs,
        ResultPlaces places,
        RunStarts starts,
        Tombstones tombstones,
        Set<String> copies,
        List<Address> nodes,
        Map<Address, Boolean> mayVote,
        long lastRun,
        long recoveredAtMs,
        List<String> unreadable) {
    public DiskContents(List<RunListing> runs, Set<String> copies, List<Address> nodes) {
        this(runs, new ResultPlaces(), RunStarts.NONE, Tombstones.NONE, copies, nodes, Map.of(), 0, 0, List.of());
    }

    /** Puts together the {@link InventoryPart}s of one folder. */
    public static DiskContents sumOf(List<DiskContents> parts) {
        var places = new ResultPlaces();
        parts.forEach(part -> places.addAll(part.places));
        return parts.size() == 1
                ? parts.getFirst()
                : new DiskContents(
                        RunListing.gatherByRun(parts.stream().flatMap(part -> part.runs.stream())),
                        places,
                        parts.stream()
                                .map(DiskContents::starts)
                                .reduce(RunStarts::plus)
                                .orElseThrow(),
                        parts.stream()
                                .map(DiskContents::tombstones)
                                .reduce(Tombstones::plus)
                                .orElseThrow(),
                        parts.stream().flatMap(part -> part.copies.stream()).collect(Collectors.toSet()),
                        parts.stream()
                                .flatMap(part -> part.nodes.stream())
                                .distinct()
                                .toList(),
                        mayVoteByAnyOf(parts.stream().map(DiskContents::mayVote)),
                        parts.stream().mapToLong(DiskContents::lastRun).max().orElseThrow(),
                        parts.stream()
                                .mapToLong(DiskContents::recoveredAtMs)
                                .max()
                                .orElseThrow(),
                        parts.stream()
                                .flatMap(part -> part.unreadable.stream())
                                .distinct()
                                .toList());
    }

    /** Adds up several values of {@link #mayVote}. Any of them may be the latest, so one that names a server wins. */
    public static Map<Address, Boolean> mayVoteByAnyOf(Stream<Map<Address, Boolean>> sources) {
        return sources.flatMap(source -> source.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Boolean::logicalOr));
    }

    public DiskContents with(Tombstones next) {
        return new DiskContents(runs, places, starts, next, copies, nodes, mayVote, lastRun, recoveredAtMs, unreadable);
    }

    /** Says whether this disk may have a copy of a run's blob that another has not. */
    public boolean mayHoldMoreThan(DiskContents other) {
        return !unreadable.isEmpty()
                || runs.stream()
                        .flatMap(RunListing::blobs)
                        .map(BlobRef::sha256)
                        .anyMatch(sha256 -> copies.contains(sha256) && !other.copies.contains(sha256));
    }
}
