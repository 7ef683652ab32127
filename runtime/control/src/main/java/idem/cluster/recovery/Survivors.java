package idem.cluster.recovery;

import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.InventoryPart;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The nodes that answer, and what their disks hold.
 *
 * @param generations of each node that answered
 * @param silent the other addresses that the cluster's folder, the operator or any disk names
 * @param silentServers those of them at which a voter may be. The disks that answer may be old, so that is any server's, and any other that the folder
 *     or the operator names, unless it is known as a worker's. A new server may have the address of one that was lost or removed.
 * @param lastRun the highest number that any disk knows to have been given out or skipped
 * @param recoveredAtMs when the latest recovery that any disk knows of ended
 * @param unreadable the files that could not be read whole, each with its node
 */
public record Survivors(
        Map<Address, ClusterGeneration> generations,
        List<Address> silent,
        List<Address> silentServers,
        List<FoundRun> runs,
        Tombstones tombstones,
        long lastRun,
        long recoveredAtMs,
        List<String> unreadable) {
    private static final int AT_ONCE = 32;
    private static final Duration READING_TIMEOUT = Duration.ofMinutes(2);

    private static final int BLOBS_PER_READING = 500;
    private static final long BYTES_PER_READING = 64 << 20;

    /** Asks some nodes, and then those that they know of. One that is not as {@code wanted} counts as silent, as does one that outlasts the {@code patience}. */
    static Survivors find(
            Calls calls,
            Collection<Address> first,
            Function<Address, Duration> patience,
            Predicate<Reply.Whereabouts> wanted,
            HoldsAndCancels witnessed) {
        Map<Address, ClusterGeneration> generations = new LinkedHashMap<>();
        List<Address> silent = new ArrayList<>();
        DiskInventory findings = new DiskInventory();

        List<String> unreadable = new ArrayList<>();
        Map<Address, Reply.Inventory> inventories = new LinkedHashMap<>();
        Set<Address> named = new LinkedHashSet<>(first);
        Set<Address> workers = ConcurrentHashMap.newKeySet();
        for (int asked = 0; asked < named.size(); ) {
            Map<Address, CompletableFuture<Reply>> replies = new LinkedHashMap<>();
            named.stream()
                    .skip(asked)
                    .limit(AT_ONCE)
                    .forEach(node -> replies.put(node, inventory(calls, node, patience.apply(node), workers)));
            asked += replies.size();
            replies.forEach((node, reply) -> {
                if (reply.join() instanceof Reply.Inventory(Reply.Whereabouts where, DiskContents contents, int parts)
                        && wanted.test(where)) {
                    generations.put(node, where.generation());
                    if (!workers.contains(node)) {
                        findings.add(where.disk(), contents);
                    }
                    named.addAll(contents.nodes());
                    inventories.put(node, new Reply.Inventory(where, contents, parts));
                    contents.unreadable().forEach(file -> unreadable.add(file + " on " + node));
                } else {
                    silent.add(node);
                    if (reply.join() instanceof Reply.Refused) {
                        unreadable.add("the data folder on " + node);
                    }
                }
            });
        }
        Map<Address, Reply.Inventory> ofServers = new LinkedHashMap<>(inventories);
        ofServers.keySet().removeAll(workers);
        findings.addWordOfWorkers(inventories.entrySet().stream()
                .filter(disk -> workers.contains(disk.getKey()))
                .map(disk -> disk.getValue().contents())
                .toList());
        findings.add(witnessed);
        Set<String> unread =
                new LinkedHashSet<>(readBack(calls, ofServers, findings, disk -> findings.namedAmong(disk.copies())));
        List<BlobRef> unfound = findings.unfound();
        unread.addAll(readBack(calls, ofServers, findings, _ -> unfound));
        unreadable.addAll(unread);
        long lastRun = inventories.values().stream()
                .mapToLong(inventory -> inventory.contents().lastRun())
                .max()
                .orElse(0);
        long recoveredAtMs = inventories.values().stream()
                .mapToLong(inventory -> inventory.contents().recoveredAtMs())
                .max()
                .orElse(0);
        Map<Address, Boolean> mayVote = DiskContents.mayVoteByAnyOf(inventories.values().stream()
                .map(inventory -> inventory.contents().mayVote()));
        List<Address> servers = silent.stream()
                .filter(node -> mayVote.getOrDefault(node, first.contains(node)))
                .toList();
        return new Survivors(
                generations,
                silent,
                servers,
                findings.runs(),
                findings.tombstones(),
                lastRun,
                recoveredAtMs,
                unreadable);
    }

    /** Has each node read some blobs, corrects the findings by that, and names the disks that did not say. */
    private static List<String> readBack(
            Calls calls,
            Map<Address, Reply.Inventory> inventories,
            DiskInventory findings,
            Function<DiskContents, List<BlobRef>> choice) {
        record Reading(Address node, int disk, List<BlobRef> asked, CompletableFuture<Set<String>> intact) {}
        List<Reading> readings = new ArrayList<>();
        inventories.forEach((node, inventory) -> {
            List<BlobRef> asked = choice.apply(inventory.contents());
            readings.add(new Reading(node, inventory.node().disk(), asked, intact(calls, node, asked)));
        });
        List<String> unread = new ArrayList<>();
        for (Reading reading : readings) {
            findings.correct(
                    reading.disk,
                    reading.asked,
                    reading.intact.exceptionally(_ -> Set.of()).join());
            if (reading.intact.isCompletedExceptionally()) {
                unread.add("the blobs on " + reading.node);
            }
        }
        return unread;
    }

    /** Yields the hashes of those blobs that a node can read back. It asks for a few at a time, however large the disk. */
    private static CompletableFuture<Set<String>> intact(Calls calls, Address node, List<BlobRef> blobs) {
        CompletableFuture<Set<String>> intact = CompletableFuture.completedFuture(new HashSet<>());
        for (int next = 0; next < blobs.size(); ) {
            List<String> some = new ArrayList<>();
            for (long bytes = 0;
                    next < blobs.size() && some.size() < BLOBS_PER_READING && bytes < BYTES_PER_READING;
                    next++) {
                some.add(blobs.get(next).sha256());
                bytes += blobs.get(next).size();
            }
            intact = intact.thenCompose(found -> calls.send(node, new Request.ReadBack(some), READING_TIMEOUT)
                    .thenApply(reply -> {
                        found.addAll(((Reply.Intact) reply).hashes());
                        return found;
                    }));
        }
        return intact;
    }

    /** A node that enters a new generation sets its replicas aside, so a later reading no longer comes upon their damage. */
    Survivors withDamageOf(Survivors earlier) {
        return new Survivors(
                generations,
                silent,
                silentServers,
                runs,
                tombstones,
                lastRun,
                recoveredAtMs,
                Stream.concat(earlier.unreadable.stream(), unreadable.stream())
                        .distinct()
                        .toList());
    }

    /** Returns the hashes of the saved results' chunks, and of the outcomes, of which no copy was found. */
    Set<String> missingHashes() {
        return runs.stream()
                .flatMap(run -> run.listing().missingBlobs())
                .map(BlobRef::sha256)
                .collect(Collectors.toSet());
    }

    Survivors withRuns(List<FoundRun> nextRuns) {
        return new Survivors(
                generations, silent, silentServers, nextRuns, tombstones, lastRun, recoveredAtMs, unreadable);
    }

    public List<Address> nodes() {
        return List.copyOf(generations.keySet());
    }

    ClusterGeneration latestGeneration() {
        return Collections.max(generations.values());
    }

    /** A large disk takes long to read, so a quick question first finds out whether anyone is there, and is among the {@code workers} by its certificate. */
    private static CompletableFuture<Reply> inventory(
            Calls calls, Address node, Duration patience, Set<Address> workers) {
        return calls.isServer(node, patience)
                .thenApply(isServer -> isServer || workers.add(node))
                .thenCompose(_ -> calls.send(node, new Request.Inventory(null), READING_TIMEOUT)
                        .thenCompose(first -> withOtherParts((Reply.Inventory) first, calls, node))
                        .exceptionally(_ -> new Reply.Refused("its reading failed")))
                .exceptionally(_ -> new Reply.Done());
    }

    private static CompletableFuture<Reply> withOtherParts(Reply.Inventory first, Calls calls, Address node) {
        List<DiskContents> parts = new ArrayList<>(List.of(first.contents()));
        CompletableFuture<?> read = CompletableFuture.completedFuture(null);
        for (int next = 1; next < first.parts(); next++) {
            var request = new Request.Inventory(new InventoryPart(next, first.parts()));
            read = read.thenCompose(_ -> calls.send(node, request, READING_TIMEOUT))
                    .thenAccept(part -> parts.add(((Reply.Inventory) part).contents()));
        }
        return read.thenApplyAsync(_ -> new Reply.Inventory(first.node(), DiskContents.sumOf(parts), first.parts()));
    }
}
