package idem.cluster.logs;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.logs.LogPage.Dated;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends this node's logs to their {@link LogKeepers}, one piece at a time, until each has said that its disk has them. */
final class LogRepairer {
    private static final Duration ROUND = Duration.ofMillis(500);

    /** A running run's new lines are sent as they come, so its whole log goes only this often, in case some were lost. */
    private static final Duration RUNNING_GAP = Duration.ofMinutes(1);

    private static final int MOST_DOUBLINGS = 6;
    private static final long PIECE_BYTES = 2 << 20;

    private static final int COPIES_TO_LEAVE = 2;

    private final NodeLogs logs;
    private final Address self;
    private final Calls calls;
    private final Loop loop;
    private final Map<String, Copies> byRun = new ConcurrentHashMap<>();

    /** The processes that refused their last piece, or did not answer. */
    private final Set<Integer> failing = ConcurrentHashMap.newKeySet();

    private CompletableFuture<?> latestRound = CompletableFuture.completedFuture(null);
    private LogKeepers surveyedFor = new LogKeepers(List.of());

    /** That a process has all this node's lines from one disk. A disk that returns may be older, and is sent them again. */
    private record Copy(int disk, int node) {}

    /** What is known of the copies of a log, since it last changed. */
    private static final class Copies {
        final Set<Copy> confirmed = ConcurrentHashMap.newKeySet();

        /** Where its lines were written, once it has been read. */
        volatile @Nullable Set<Integer> disks;

        volatile long triedNs;
        volatile boolean keepersChanged;
        int tries;

        Copies(long triedNs, boolean keepersChanged) {
            this.triedNs = triedNs;
            this.keepersChanged = keepersChanged;
        }

        boolean areOn(Set<Integer> nodes, int needed) {
            Set<Integer> writers = disks;
            return writers != null
                    && writers.stream()
                            .allMatch(disk -> confirmed.stream()
                                            .filter(copy -> copy.disk() == disk && nodes.contains(copy.node()))
                                            .count()
                                    >= needed);
        }
    }

    LogRepairer(NodeLogs logs, Address self, Calls calls, Loop loop) {
        this.logs = logs;
        this.self = self;
        this.calls = calls;
        this.loop = loop;
    }

    void start() {
        loop.every(() -> ROUND, () -> {
            if (latestRound.isDone() && hasWork()) {
                latestRound = CompletableFuture.completedFuture(null).thenComposeAsync(_ -> round(), this::offload);
            }
        });
    }

    void changed(String run) {
        byRun.merge(run, new Copies(loop.nanoTime(), false), (old, _) -> new Copies(old.triedNs, old.keepersChanged));
    }

    void forget(String run) {
        byRun.remove(run);
    }

    /** Lists the runs with lines here that too few of these processes have. It reads the disk. */
    List<String> uncopied(Set<Integer> staying) {
        findStoredLogs();
        long able = staying.stream().filter(node -> !failing.contains(node)).count();
        int needed = Math.min(staying.size(), Math.clamp(able, 1, COPIES_TO_LEAVE));
        return byRun.entrySet().stream()
                .filter(run -> !run.getValue().areOn(staying, needed))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void findStoredLogs() {
        logs.storedBeyond(byRun.keySet()).forEach(run -> byRun.putIfAbsent(run, new Copies(loop.nanoTime(), true)));
    }

    private boolean hasWork() {
        return !logs.keepers().equals(surveyedFor)
                || byRun.entrySet().stream().anyMatch(run -> isDue(run.getKey(), run.getValue()));
    }

    private CompletableFuture<?> round() {
        LogKeepers keepers = logs.keepers();
        if (!keepers.equals(surveyedFor)) {
            findStoredLogs();
            byRun.values().forEach(copies -> copies.keepersChanged = true);
            failing.clear();
            surveyedFor = keepers;
        }
        Set<Integer> silent = ConcurrentHashMap.newKeySet();
        CompletableFuture<?> round = CompletableFuture.completedFuture(null);
        for (var run : byRun.entrySet()) {
            if (isDue(run.getKey(), run.getValue())) {
                round = round.thenComposeAsync(
                        _ -> repair(run.getKey(), run.getValue(), keepers, silent), this::offload);
            }
        }
        return round;
    }

    private boolean isDue(String run, Copies copies) {
        if (copies.keepersChanged) {
            return true;
        }
        long restedNs = loop.nanoTime() - copies.triedNs;
        if (copies.disks == null) {
            return !logs.mayGrow(run) || restedNs >= RUNNING_GAP.toNanos();
        }
        return copies.tries > 0 && restedNs >= ROUND.toNanos() << Math.min(copies.tries - 1, MOST_DOUBLINGS);
    }

    /** A keeper that does not answer is added to {@code silent}, and not asked again in this round. */
    private CompletableFuture<?> repair(String run, Copies copies, LogKeepers keepers, Set<Integer> silent) {
        copies.keepersChanged = false;
        Set<Integer> known = copies.disks;
        CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
        if (known != null && lacking(known, copies, keepers).isEmpty()) {
            copies.tries = 0;
            return sent;
        }
        copies.triedNs = loop.nanoTime();
        copies.tries++;
        LogPage log = logs.read(new Request.ReadLog(run, "", 0));
        Set<Integer> disks = log.messages().stream().map(Dated::disk).collect(Collectors.toSet());
        copies.disks = disks;
        for (var lack : lacking(disks, copies, keepers).entrySet()) {
            NodeRecord keeper = lack.getKey();
            sent = sent.thenCompose(_ -> silent.contains(keeper.node())
                            ? CompletableFuture.completedFuture(false)
                            : send(keeper, run, log, dated -> lack.getValue().contains(dated.disk())))
                    .thenAccept(isKept -> {
                        if (isKept) {
                            lack.getValue().forEach(disk -> copies.confirmed.add(new Copy(disk, keeper.node())));
                        }
                    })
                    .exceptionally(_ -> {
                        silent.add(keeper.node());
                        failing.add(keeper.node());
                        return null;
                    });
        }
        return sent;
    }

    /** Returns, for each other keeper, the disks whose lines it has yet to confirm. */
    private Map<NodeRecord, Set<Integer>> lacking(Set<Integer> disks, Copies copies, LogKeepers keepers) {
        Map<NodeRecord, Set<Integer>> lacking = new HashMap<>();
        for (int disk : disks) {
            for (NodeRecord keeper : keepers.of(disk, failing)) {
                if (!keeper.address().equals(self) && !copies.confirmed.contains(new Copy(disk, keeper.node()))) {
                    lacking.computeIfAbsent(keeper, _ -> new HashSet<>()).add(disk);
                }
            }
        }
        return lacking;
    }

    private CompletableFuture<Boolean> send(NodeRecord keeper, String run, LogPage log, Predicate<Dated> wanted) {
        long dropped = logs.stays() ? 0 : log.dropped();
        CompletableFuture<Boolean> kept = CompletableFuture.completedFuture(true);
        for (List<Dated> piece : cut(log.messages().stream().filter(wanted).toList())) {
            var request = new Request.MergeLog(run, new LogPage(piece, dropped, 0));
            kept = kept.thenComposeAsync(
                    soFar -> soFar
                            ? calls.send(keeper.address(), request, Timeouts.SLOW_ANSWER)
                                    .thenApply(reply -> isKept(keeper, reply))
                            : CompletableFuture.completedFuture(false),
                    this::offload);
        }
        return kept;
    }

    private boolean isKept(NodeRecord keeper, Reply reply) {
        if (reply instanceof Reply.Refused) {
            failing.add(keeper.node());
        } else if (reply instanceof Reply.Done) {
            failing.remove(keeper.node());
        }
        return reply instanceof Reply.Done;
    }

    private void offload(Runnable step) {
        var _ = loop.offload(() -> {
            step.run();
            return true;
        });
    }

    private static List<List<Dated>> cut(List<Dated> messages) {
        List<List<Dated>> pieces = new ArrayList<>();
        long bytes = PIECE_BYTES;
        for (Dated dated : messages) {
            if (bytes >= PIECE_BYTES) {
                pieces.add(new ArrayList<>());
                bytes = 0;
            }
            pieces.getLast().add(dated);
            bytes += LogBook.bytesOf(dated.message());
        }
        return pieces;
    }
}
