package idem.engine.run;

import idem.engine.ports.Blobs;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Outcome;
import java.lang.System.Logger.Level;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Steers one run from the control group's leader: places shards, calls for checkpoints, commits them, saves results and
 * finds the end. It keeps nothing that the next leader can't learn again from the hosts' reports, and it acts only by
 * proposing commands, so two coordinators at once do no harm. It is thread-safe and never blocks.
 */
public final class Coordinator {
    private static final long REMINDER_GAP_NS = 400_000_000;
    private static final long SENDING_NS_PER_BYTE = 200;

    /** A few nodes may fill at once. But what fits nowhere would otherwise fill every node in turn. */
    private static final int MOST_WITHDRAWN = 3;

    private static final System.Logger LOG = System.getLogger(Coordinator.class.getName());

    private final Network network;
    private final Blobs blobs;
    private final Function<RunCommand, CompletableFuture<?>> propose;
    private final LongSupplier nanoClock;

    private final Map<Integer, Report.Status> statuses = new HashMap<>();
    private final Map<Integer, Integer> coresByNode = new HashMap<>();
    private final Map<Integer, Long> remindedNs = new HashMap<>();
    private final Set<Integer> withdrawn = new HashSet<>();
    private final Quarantine quarantine = new Quarantine();
    private final Cadence cadence;
    private final Steward steward;
    private final Handovers handovers;
    private final Map<Integer, Interim> interims = new HashMap<>();
    private final Ending ending = new Ending();
    private List<Member> live = List.of();
    private int liveCores;
    private @Nullable Known known;
    private Stillness stillness = Stillness.UNKNOWN;

    /** That of the last epoch, until placement has been reviewed in its light. */
    private @Nullable Pulse unreviewed;

    private boolean checkpointWanted;
    private boolean deciding;
    /** Whether the last epoch suggests that the run is over, which only further ones can confirm. */
    private boolean seemsOver;

    /** The latest state, and what is derived from it for as long as its epoch is open. */
    private record Known(RunState state, OpenEpoch epoch, Views views, Loads loads) {}

    /** Makes a coordinator whose {@code propose} completes once the command is applied here, or is given up on. */
    public Coordinator(
            Network network, Blobs blobs, Function<RunCommand, CompletableFuture<?>> propose, LongSupplier nanoClock) {
        this.network = network;
        this.blobs = blobs;
        this.propose = propose;
        this.nanoClock = nanoClock;
        handovers = new Handovers(network);
        cadence = new Cadence(nanoClock.getAsLong());
        steward = new Steward(cadence, nanoClock.getAsLong());
    }

    /** Takes the latest state and the live nodes. Call it after every change to either, and every 20 ms. */
    public synchronized void update(RunState state, List<Member> members) {
        if (state.phase() != Phase.RUNNING) {
            known = null;
            return;
        }
        boolean grown = !live.isEmpty() && members.size() > live.size();
        if (!members.equals(live)) {
            live = List.copyOf(members);
            coresByNode.clear();
            live.forEach(member -> coresByNode.put(member.node(), member.cores()));
            liveCores = live.stream().mapToInt(Member::cores).sum();
            statuses.keySet().retainAll(coresByNode.keySet());
            remindedNs.keySet().retainAll(coresByNode.keySet());
        }
        Course course = state.course();
        if (known == null || course.epoch() > known.epoch.number()) {
            // A new leader guesses that the hosts are up to date, since the whole view is large.
            int previous = known == null ? course.epoch() : known.epoch.number();
            Loads loads = known == null ? new Loads(course.shards().size()) : known.loads;
            var epoch = new OpenEpoch(course);
            if (known == null) {
                steward.takeOver(course, epoch.owners().size());
            }
            known = new Known(state, epoch, new Views(state, live, steward.mayBeLinedUp(course)), loads);
            checkpointWanted = false;
            announce(known, previous);
        }
        if (grown && Placement.hasManyIdle(course, known.loads, admitted())) {
            cadence.reinforced(nanoClock.getAsLong());
        }
        decide(known);
    }

    public synchronized void receive(int node, byte[] packet) {
        if (known == null) {
            return;
        }
        switch (Report.CODEC.decode(packet)) {
            case Report.Status status -> hear(known, node, status);
            case Report.Published published -> save(node, published);
            case Report.Stored stored -> hear(known, stored);
            case Report.Prefetched prefetched -> handovers.hear(node, prefetched, nanoClock.getAsLong());
            case Report.Ended ended -> ending.hear(ended);
            case Report.CheckpointLost lost -> startAfresh(known, lost);
            case Report.Failed failed -> attempt(() -> propose.apply(new RunCommand.Fail(failed.why())));
        }
    }

    public synchronized Progress progress() {
        return new Progress(
                statuses.values().stream()
                        .mapToLong(s -> s.progress().objects())
                        .sum(),
                statuses.values().stream()
                        .mapToLong(s -> s.progress().requests())
                        .sum());
    }

    private void hear(Known now, int node, Report.Status status) {
        statuses.put(node, status);
        now.epoch.hear(node, status);
        if (!status.withdrawal().isEmpty()) {
            withdrawn.add(node);
            steward.keepApart();
            if (withdrawn.size() > MOST_WITHDRAWN) {
                attempt(() -> propose.apply(new RunCommand.Fail(status.withdrawal())));
            }
        }
        int epoch = now.epoch.number();
        if (status.epoch() == epoch && status.checkpointing() && !checkpointWanted) {
            // An earlier leader called for them.
            callForCheckpoints(now);
        } else if (status.epoch() < epoch || (status.epoch() == epoch && checkpointWanted && !status.checkpointing())) {
            remind(now, node, status.epoch());
        } else if (status.epoch() == epoch && !checkpointWanted) {
            cadence.heard(nanoClock.getAsLong(), node, status.exposure().replayNs(coresAfterLosing(node)));
            if (status.exposure().ahead()) {
                cadence.heardAhead(node);
            }
        }
        if (now.epoch.isComplete()) {
            decide(now);
        }
    }

    private void hear(Known now, Report.Stored stored) {
        stored.interims().stream()
                .filter(interim -> interim.isCurrentIn(now.state.course()))
                .forEach(interim -> interims.put(interim.shard(), interim));
    }

    /** A lone node must replay its own shards, once it is back. */
    private int coresAfterLosing(int node) {
        int own = coresByNode.getOrDefault(node, 1);
        return liveCores > own ? liveCores - own : own;
    }

    /** A report that crossed an announcement looks stale too, and answering each would swamp a leader that is behind. */
    private void remind(Known now, int node, int since) {
        long nowNs = nanoClock.getAsLong();
        Long lastNs = remindedNs.get(node);
        if (lastNs == null || nowNs - lastNs >= REMINDER_GAP_NS) {
            remindedNs.put(node, nowNs);
            tell(now, node, since);
        }
    }

    private void decide(Known now) {
        if (deciding || admitted().isEmpty()) {
            return;
        }
        Course course = now.state.course();
        List<Integer> lost = shardsOutside(now, live);
        if (lost.isEmpty()) {
            quarantine.judge(statuses, now.epoch.owners(), nanoClock.getAsLong());
        }
        List<Integer> strays = shardsOutside(now, admitted());
        if (!Collections.disjoint(now.epoch.owners(), withdrawn) && steward.mayBeLinedUp(course)) {
            // The neighbours on other nodes could fill those too.
            move(course, RunCommand.Cause.PLACEMENT, Placement.deal(course, admitted()));
        } else if (now.epoch.owners().contains(Owner.NOBODY.node())) {
            move(course, RunCommand.Cause.PLACEMENT, Placement.first(now.state.line(), course, admitted()));
        } else if (!lost.isEmpty()) {
            reassign(now, RunCommand.Cause.LOST_NODE, lost);
        } else if (!strays.isEmpty()) {
            reassign(now, RunCommand.Cause.PLACEMENT, strays);
        } else if (course.ended()) {
            if (ending.parts() < course.shards().size()) {
                ending.ask(course.shards(), network, nanoClock.getAsLong());
            } else {
                attempt(() -> blobs.putLasting(RecordCodec.of(Outcome.class).encode(ending.outcome()))
                        .handle((blob, failure) -> blob != null
                                ? new RunCommand.Finish(blob)
                                : new RunCommand.Fail("the outcome could not be stored: " + failure.getMessage()))
                        .thenCompose(command -> propose.apply(command)));
            }
        } else if (now.epoch.isComplete()) {
            commit(now);
        } else if (!checkpointWanted) {
            moveOrCall(now);
        }
    }

    /** Shards move only between a commit and the next call, so no move costs a checkpoint. */
    private void moveOrCall(Known now) {
        long nowNs = nanoClock.getAsLong();
        Course course = now.state.course();
        if (handovers.areUnderWay()) {
            handovers.review(course, admitted().stream().map(Member::node).collect(Collectors.toSet()), nowNs);
        }
        List<RunCommand.Move> ready = handovers.due(nowNs);
        if (!ready.isEmpty()) {
            move(course, RunCommand.Cause.PLACEMENT, ready);
        } else if (unreviewed != null && !handovers.areUnderWay()) {
            Pulse pulse = unreviewed;
            unreviewed = null;
            handovers.begin(steward.review(course, now.loads, pulse, admitted(), nowNs), course, nowNs);
        } else if (!handovers.areImminent(nowNs) && (seemsOver || now.epoch.isUrgent() || cadence.isDue(nowNs))) {
            callForCheckpoints(now);
        }
    }

    private List<Member> admitted() {
        List<Member> able = withdrawn.isEmpty()
                ? live
                : live.stream()
                        .filter(member -> !withdrawn.contains(member.node()))
                        .toList();
        return quarantine.admitted(able, nanoClock.getAsLong());
    }

    private static List<Integer> shardsOutside(Known now, List<Member> members) {
        Set<Integer> outside = new HashSet<>(now.epoch.owners());
        members.forEach(member -> outside.remove(member.node()));
        return IntStream.range(
                        0, outside.isEmpty() ? 0 : now.state.course().shards().size())
                .filter(shard -> outside.contains(now.state.ownerOf(shard)))
                .boxed()
                .toList();
    }

    private void callForCheckpoints(Known now) {
        LOG.log(Level.DEBUG, () -> "epoch " + now.epoch.number() + " calls for checkpoints");
        checkpointWanted = true;
        cadence.called(nanoClock.getAsLong());
        announce(now, now.epoch.number());
    }

    private void commit(Known now) {
        int epoch = now.epoch.number();
        List<Report.Checkpoint> checkpoints = now.epoch.checkpoints();
        if (stillness.epoch() != epoch) {
            stillness = stillness.then(epoch, now.epoch.census());
            seemsOver = stillness.streak() > (now.epoch.isIdle() ? 0 : 1);
            now.loads.measure(checkpoints, now.state.course());
            DoubleSummaryStatistics busy = now.epoch.busyShares(coresByNode);
            unreviewed = now.epoch.pulse(busy.getMax(), stillness.streak() < 2);
            LOG.log(Level.DEBUG, () -> now.epoch.describe(busy));
            cadence.completed(nanoClock.getAsLong(), now.epoch.longestSnapshotNs(), busy.getMax());
        }
        RunCommand.Verdict verdict = stillness.verdict();
        RunCommand command = verdict == RunCommand.Verdict.ENDED
                        && stillness.census().imbalance() != 0
                ? new RunCommand.Fail("at the end, what objects had sent differed from what was received: a"
                        + " replay went another way, so the program or a machine is not deterministic")
                : new RunCommand.Commit(
                        epoch,
                        checkpoints.stream().map(Report.Checkpoint::layer).toList(),
                        verdict);
        attempt(() -> propose.apply(command));
    }

    private void startAfresh(Known now, Report.CheckpointLost lost) {
        List<ShardRecord> shards = now.state.course().shards();
        if (!admitted().isEmpty() && shards.get(lost.shard()).owner().incarnation() == lost.incarnation()) {
            reassign(now, RunCommand.Cause.LOST_CHECKPOINT, now.state.course().allShards());
        }
    }

    private void reassign(Known now, RunCommand.Cause cause, List<Integer> shards) {
        Course course = now.state.course();
        if (cause == RunCommand.Cause.LOST_NODE) {
            cadence.lost(nanoClock.getAsLong());
            handovers.abandon();
        }
        move(course, cause, Placement.place(shards, course, now.loads, admitted()));
    }

    private void move(Course course, RunCommand.Cause cause, List<RunCommand.Move> moves) {
        LOG.log(Level.DEBUG, () -> "epoch " + course.epoch() + " moves " + moves.size() + " shards: " + cause);
        List<Interim> newer = moves.stream()
                .map(move -> interims.get(move.shard()))
                .filter(interim -> interim != null && interim.isCurrentIn(course))
                .toList();
        attempt(() -> propose.apply(new RunCommand.Reassign(course.epoch(), cause, moves, newer)));
    }

    private void save(int node, Report.Published published) {
        var command = new RunCommand.Save(
                published.shard(), published.incarnation(), published.results(), published.traces());
        // If the command had no effect, this copy of the shard is fenced off, and what it believes doesn't matter.
        var saved = new Direction.Saved(
                published.shard(),
                published.incarnation(),
                published.results().getLast().name());
        var _ = propose.apply(command).thenRun(() -> network.toHost(node, saved.toPacket()));
    }

    /** Makes one decision at a time. One that fails is made again from newer facts, or prompted again by a host. */
    private void attempt(Supplier<CompletableFuture<?>> decision) {
        if (!deciding) {
            deciding = true;
            var _ = decision.get().whenComplete((_, _) -> {
                synchronized (this) {
                    deciding = false;
                }
            });
        }
    }

    /** Tells every host, on the guess that it heard the last announcement. One that didn't will report so. */
    private void announce(Known now, int lastAnnounced) {
        live.forEach(member -> tell(now, member.node(), lastAnnounced));
    }

    /** A large view may be queued for long behind those for all the other hosts, and must not be repeated meanwhile. */
    private void tell(Known now, int node, int since) {
        byte[] packet = now.views.forHost(node, since, checkpointWanted).toPacket();
        long sendingNs = SENDING_NS_PER_BYTE * packet.length * live.size();
        if (sendingNs > REMINDER_GAP_NS) {
            remindedNs.put(node, nanoClock.getAsLong() + sendingNs);
        }
        network.toHost(node, packet);
    }
}
