package idem.cluster.logs;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.logs.LogPage.Dated;
import idem.cluster.logs.LogPage.Loss;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.engine.errors.Errors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends this node's logs to their {@link LogKeepers}, one piece at a time, until each has said that its disk has them, or that they are past its limits. */
final class LogRepairer {
    private static final Duration ROUND = Duration.ofMillis(500);

    /** A running run's new lines are sent as they come, so its whole log goes only this often, in case some were lost. */
    private static final Duration RUNNING_GAP = Duration.ofMinutes(1);

    private static final int MOST_DOUBLINGS = 6;
    private static final long PIECE_BYTES = 2 << 20;

    private static final int COPIES_TO_LEAVE = 2;

    private static final Reply NO_ANSWER = new Reply.Refused("it did not answer");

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

        /** Those for which the keeper had no room. */
        final Set<Copy> declined = ConcurrentHashMap.newKeySet();

        /** Whether this node, as it leaves, has told its keepers what the log will lack. */
        volatile boolean areLossesReported;

        /** Where its lines were written, once it has been read. */
        volatile @Nullable Set<Integer> disks;

        volatile long triedNs;
        volatile boolean keepersChanged;
        int tries;

        Copies(long triedNs, boolean keepersChanged) {
            this.triedNs = triedNs;
            this.keepersChanged = keepersChanged;
        }

        boolean isAnswered(Copy copy) {
            return confirmed.contains(copy) || declined.contains(copy);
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
                latestRound = CompletableFuture.completedFuture(null)
                        .thenComposeAsync(_ -> round(), this::offload)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                Errors.report("the repair of logs", failure);
                            }
                        });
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
                .filter(run -> !isHandedOver(run.getValue(), staying, needed))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isHandedOver(Copies copies, Set<Integer> staying, int needed) {
        Set<Integer> disks = copies.disks;
        return disks != null
                && disks.stream().allMatch(disk -> holders(copies, disk, staying) >= needed || lacksRoom(copies, disk))
                && (logs.stays() || copies.areLossesReported);
    }

    private static long holders(Copies copies, int disk, Set<Integer> nodes) {
        return nodes.stream()
                .filter(node -> copies.confirmed.contains(new Copy(disk, node)))
                .count();
    }

    /** Says whether waiting would bring no more copies, since logs are bounded. */
    private boolean lacksRoom(Copies copies, int disk) {
        return copies.declined.stream().anyMatch(copy -> copy.disk() == disk)
                && lacking(Set.of(disk), copies, logs.keepers()).keySet().stream()
                        .allMatch(keeper -> failing.contains(keeper.node()));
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
        if (copies.keepersChanged) {
            copies.areLossesReported = false;
            copies.declined.clear();
        }
        copies.keepersChanged = false;
        Set<Integer> known = copies.disks;
        CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
        boolean stays = logs.stays();
        if ((stays || copies.areLossesReported)
                && known != null
                && lacking(known, copies, keepers).isEmpty()) {
            copies.tries = 0;
            return sent;
        }
        copies.triedNs = loop.nanoTime();
        copies.tries++;
        copies.areLossesReported = false;
        LogPage log = logs.read(new Request.ReadLog(run, "", 0));
        Set<Integer> disks = log.messages().stream().map(Dated::disk).collect(Collectors.toSet());
        copies.disks = disks;
        for (var lack : lacking(disks, copies, keepers).entrySet()) {
            NodeRecord keeper = lack.getKey();
            for (int disk : lack.getValue()) {
                sent = sent.thenComposeAsync(_ -> send(keeper, run, piecesOf(log, disk), silent), this::offload)
                        .thenAccept(reply -> {
                            if (reply instanceof Reply.Done) {
                                copies.confirmed.add(new Copy(disk, keeper.node()));
                            } else if (reply instanceof Reply.LogFull) {
                                copies.declined.add(new Copy(disk, keeper.node()));
                            }
                        });
            }
        }
        return stays
                ? sent
                : sent.thenComposeAsync(_ -> reportLosses(run, log, copies, keepers, silent), this::offload);
    }

    private CompletableFuture<Void> reportLosses(
            String run, LogPage log, Copies copies, LogKeepers keepers, Set<Integer> silent) {
        Set<Integer> unplaced = copies.declined.stream()
                .map(Copy::disk)
                .filter(disk -> lacksRoom(copies, disk))
                .collect(Collectors.toCollection(HashSet::new));
        Set<Integer> staying = keepers.staying().stream().map(NodeRecord::node).collect(Collectors.toSet());
        unplaced.removeIf(disk -> holders(copies, disk, staying) > 0);
        long lost = log.dropped()
                + log.messages().stream()
                        .filter(dated -> unplaced.contains(dated.disk()))
                        .count();
        List<Loss> losses = new ArrayList<>(log.losses());
        if (lost > 0) {
            losses.add(new Loss(logs.disk(), lost));
        }
        CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
        if (!losses.isEmpty()) {
            for (NodeRecord keeper : keepers.of(logs.disk(), failing)) {
                sent = sent.thenCompose(_ -> send(keeper, run, List.of(new LogPage(List.of(), 0, 0, losses)), silent));
            }
        }
        return sent.thenRun(() -> copies.areLossesReported = true);
    }

    /** Returns, for each other keeper, the disks whose lines it has yet to confirm or decline. */
    private Map<NodeRecord, Set<Integer>> lacking(Set<Integer> disks, Copies copies, LogKeepers keepers) {
        Map<NodeRecord, Set<Integer>> lacking = new HashMap<>();
        for (int disk : disks) {
            // A full keeper has a substitute, but a full substitute has none, or a flood would be offered to every
            // node.
            Set<Integer> passedOver = new HashSet<>(failing);
            keepers.of(disk, failing).stream()
                    .map(NodeRecord::node)
                    .filter(node -> copies.declined.contains(new Copy(disk, node)))
                    .forEach(passedOver::add);
            for (NodeRecord keeper : keepers.of(disk, passedOver)) {
                if (!keeper.address().equals(self) && !copies.isAnswered(new Copy(disk, keeper.node()))) {
                    lacking.computeIfAbsent(keeper, _ -> new HashSet<>()).add(disk);
                }
            }
        }
        return lacking;
    }

    /** Sends pieces for as long as the keeper takes them, and returns its last answer. */
    private CompletableFuture<Reply> send(NodeRecord keeper, String run, List<LogPage> pieces, Set<Integer> silent) {
        if (silent.contains(keeper.node())) {
            return CompletableFuture.completedFuture(NO_ANSWER);
        }
        CompletableFuture<Reply> last = CompletableFuture.completedFuture(new Reply.Done());
        for (LogPage piece : pieces) {
            last = last.thenComposeAsync(
                    reply -> reply instanceof Reply.Done
                            ? calls.send(keeper.address(), new Request.MergeLog(run, piece), Timeouts.SLOW_ANSWER)
                            : CompletableFuture.completedFuture(reply),
                    this::offload);
        }
        return last.exceptionally(_ -> {
                    silent.add(keeper.node());
                    return NO_ANSWER;
                })
                .thenApply(reply -> heard(keeper, reply));
    }

    private Reply heard(NodeRecord keeper, Reply reply) {
        if (reply instanceof Reply.Refused) {
            failing.add(keeper.node());
        } else if (reply instanceof Reply.Done) {
            failing.remove(keeper.node());
        }
        return reply;
    }

    private void offload(Runnable step) {
        var _ = loop.offload(() -> {
            step.run();
            return true;
        });
    }

    /** Cuts up one disk's lines. The latest go first, in case the keeper has no room for all. */
    private static List<LogPage> piecesOf(LogPage log, int disk) {
        List<Dated> messages = log.messages().reversed().stream()
                .filter(dated -> dated.disk() == disk)
                .toList();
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
        return pieces.stream().map(piece -> new LogPage(piece.reversed(), 0, 0)).toList();
    }
}
