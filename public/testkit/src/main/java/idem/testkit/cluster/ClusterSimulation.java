package idem.testkit.cluster;

import idem.cluster.ledger.Checks;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.ClusterConfig;
import idem.engine.frames.ProgramThread;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.wire.RecordCodec;
import idem.testkit.simulation.Checker;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.ExactlyOnce;
import idem.testkit.simulation.SameAnswer;
import idem.testkit.simulation.SickMachines;
import idem.testkit.simulation.Sickness;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Violation.Promise;
import idem.verifier.outcome.Outcome;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a program on whole simulated nodes, from the cluster's founding until it is at rest, with its checkers. */
public final class ClusterSimulation {
    private static final long LOOK_EVERY_NS = 50 * Timeline.MS;
    /** How long a run may go without a request served or a task finished, once its faults are over. */
    private static final long RUN_PATIENCE_NS = 600 * Timeline.SECOND;
    /** Longer than a node that has lost a replica twice is passed over for the next. */
    private static final long REST_PATIENCE_NS = 200 * Timeline.SECOND;

    final World world;
    final Client client;
    final Subject subject;

    /** Those of the first run. */
    Checks checks = Checks.NONE;

    private final long seed;
    private final Map<Long, Map<Promise, Checker>> checkersByRun = new HashMap<>();
    private Ledger seen = Ledger.EMPTY;
    private final Map<Long, Long> furthestByRun = new HashMap<>();
    private @Nullable Rivals rivals;
    private @Nullable Sickness sickness;

    ClusterSimulation(Subject subject, Conditions conditions, int directUpTo, long seed) {
        this(subject, conditions, directUpTo, Fleet.ALL_SERVERS, seed);
    }

    ClusterSimulation(Subject subject, Conditions conditions, int directUpTo, Fleet fleet, long seed) {
        this.subject = subject;
        this.seed = seed;
        world = new World(subject, conditions, directUpTo, fleet, new Dice(~seed));
        client = new Client(world);
        world.history.observe(this::committed);
    }

    /**
     * Runs the schedule of faults that {@code seed} stands for.
     *
     * @param nodes how many the cluster is founded with, or 0 for a few, as the seed says
     */
    public static Verdict run(Subject subject, int nodes, long seed) {
        return run(subject, nodes, seed, false);
    }

    /** As {@link #run}, with a {@link RollingUpgrade} beside the other faults. */
    public static Verdict runUpgraded(Subject subject, int nodes, long seed) {
        return run(subject, nodes, seed, true);
    }

    private static Verdict run(Subject subject, int nodes, long seed, boolean upgrades) {
        return onOwnThread(() -> {
            Dice dice = new Dice(seed);
            Conditions drawn = Conditions.draw(dice);
            // Few nodes form a grid too in some schedules, since that is where a failure holds up others' packets.
            boolean smallGrid = nodes == 0 && dice.oneIn(4);
            int founders = nodes > 0 ? nodes : smallGrid ? dice.between(5, 14) : drawn.machines();
            var simulation = new ClusterSimulation(
                    subject, drawn.on(founders), smallGrid ? 0 : ClusterConfig.USUAL_DIRECT_UP_TO, seed);
            if (!simulation.start()) {
                return simulation.verdict();
            }
            var faults = new RandomFaults(simulation.world, simulation.client);
            if (upgrades) {
                return simulation.upgradeAndFinish(faults);
            }
            if (nodes == 0 && dice.oneIn(4)) {
                simulation.rivals = new Rivals(simulation.world, simulation.client, dice);
            }
            return simulation.finish(faults::areOver);
        });
    }

    /** As {@link #run}, on servers and workers in three zones, which come and go as {@link RentedFaults} says. */
    public static Verdict runRented(Subject subject, int nodes, long seed) {
        return onOwnThread(() -> {
            Dice dice = new Dice(seed);
            Conditions drawn = Conditions.draw(dice);
            var fleet = new Fleet(dice.pick(List.of(3, 5, 6)), 3);
            int machines = nodes > 0 ? nodes : fleet.servers() + dice.between(1, 8);
            int directUpTo = nodes == 0 && dice.oneIn(4) ? 0 : ClusterConfig.USUAL_DIRECT_UP_TO;
            var simulation = new ClusterSimulation(subject, drawn.on(machines), directUpTo, fleet, seed);
            return simulation.start() ? simulation.finish(new RentedFaults(simulation)::areOver) : simulation.verdict();
        });
    }

    /** As {@link #run}, with {@link SickMachines} beside the other faults. */
    public static Verdict runSick(Subject subject, int nodes, long seed) {
        return onOwnThread(() -> {
            Dice dice = new Dice(seed);
            Conditions drawn = Conditions.draw(dice);
            int machines = nodes > 0 ? nodes : dice.between(SickMachines.LEAST_MACHINES, 14);
            int directUpTo = nodes == 0 && dice.oneIn(4) ? 0 : ClusterConfig.USUAL_DIRECT_UP_TO;
            var simulation = new ClusterSimulation(subject, drawn.on(machines), directUpTo, seed);
            simulation.sicken();
            return simulation.startAfter(dice.upTo(40 * Timeline.SECOND))
                    ? simulation.finish(new RandomFaults(simulation.world, simulation.client)::areOver)
                    : simulation.verdict();
        });
    }

    /** A checkpoint can hold an exception, whose stack trace would otherwise make the schedule depend on who called. */
    static <T> T onOwnThread(Supplier<T> schedule) {
        return CompletableFuture.supplyAsync(schedule, task -> new ProgramThread(task, "schedule").start())
                .join();
    }

    /** Makes the seed's {@link SickMachines} sick for good. Call it before any time has passed. */
    void sicken() {
        var sick = new Sickness(new SickMachines(world.servers.size(), seed), world.timeline);
        for (int i = 0; i < world.servers.size(); i++) {
            int machine = i;
            world.servers.get(machine).sickSlowdown = () -> sick.slowdown(machine);
        }
        sickness = sick;
    }

    /** Waits for all the nodes to join, and submits the program. Says whether they did. */
    boolean start() {
        return startAfter(0);
    }

    /** Does the same, but lets the nodes idle for so long once they have joined. */
    boolean startAfter(long idleNs) {
        boolean joined = await("the cluster did not form", REST_PATIENCE_NS, this::isSettled);
        if (joined) {
            var _ = holdsWithin(idleNs, () -> false);
            if (sickness != null) {
                sickness.submitted();
            }
            client.submit(checks);
        }
        return joined;
    }

    /** Runs until the faults are over, the run has stopped and the cluster is at rest, and judges all that. */
    Verdict finish(BooleanSupplier faultsAreOver) {
        boolean ended =
                await("a request of a fault's was never answered", 2 * RUN_PATIENCE_NS, faultsAreOver) && awaitEnd();
        if (ended && await("the cluster did not settle", REST_PATIENCE_NS, this::isSettled)) {
            judge(client.stopped().orElseThrow());
            seen.runs().stream().skip(1).filter(run -> !run.isTwin()).forEach(this::judge);
            var _ = await("a saved result stayed short of copies", REST_PATIENCE_NS, this::isRepaired)
                    && await("a voter stayed behind", REST_PATIENCE_NS, this::areVotersCurrent);
        }
        return verdict();
    }

    /** Runs until a condition holds, or a promise is broken. If the time runs out first, that breaks one. */
    boolean await(String complaint, long patienceNs, BooleanSupplier condition) {
        if (!holdsWithin(patienceNs, condition) && world.violations.isEmpty()) {
            world.breach(Promise.PROGRESS).accept(complaint + " within " + patienceNs / Timeline.SECOND + " s");
        }
        return world.violations.isEmpty();
    }

    boolean holdsWithin(long patienceNs, BooleanSupplier condition) {
        long deadlineNs = world.timeline.nowNs() + patienceNs;
        while (!condition.getAsBoolean()) {
            if (world.timeline.nowNs() >= deadlineNs || !world.violations.isEmpty()) {
                return false;
            }
            for (long untilNs = world.timeline.nowNs() + LOOK_EVERY_NS; world.timeline.nowNs() < untilNs; ) {
                world.timeline.step();
            }
        }
        return true;
    }

    Verdict verdict() {
        world.coverage.add("virtual seconds", world.timeline.nowNs() / Timeline.SECOND);
        return new Verdict(seed, List.copyOf(world.violations), world.coverage, world.timeline.trace());
    }

    /** It begins once the run is accepted, since the client's build may be gone later. */
    Verdict upgradeAndFinish(RandomFaults faults) {
        if (!await(
                "the run was not accepted",
                RUN_PATIENCE_NS,
                () -> world.history.run().isPresent())) {
            return verdict();
        }
        var upgrade = new RollingUpgrade(world);
        return finish(() -> faults.areOver() && upgrade.isOver());
    }

    private boolean awaitEnd() {
        while (!isOver()) {
            long before = workDone();
            if (!await("the run got no further", RUN_PATIENCE_NS, () -> isOver() || workDone() > before)) {
                return false;
            }
        }
        return true;
    }

    private boolean isOver() {
        return client.stopped().isPresent() && seen.running().isEmpty() && (rivals == null || rivals.areOver());
    }

    private long workDone() {
        client.cluster().stream()
                .flatMap(status -> status.runs().stream())
                .forEach(run -> furthestByRun.merge(
                        run.id(),
                        Math.min(run.progress().requests(), subject.outcome().requests())
                                + run.progress().tasks(),
                        Math::max));
        return furthestByRun.values().stream().mapToLong(work -> work).sum();
    }

    /** Says whether a client sees every node live as the process that now runs there, and every replica serving. */
    boolean isSettled() {
        return client.cluster().filter(this::isSettled).isPresent();
    }

    boolean isSettled(ClusterStatus status) {
        return status.settled()
                && status.live().size() == world.servers.size()
                && status.live().stream().allMatch(this::isRunning);
    }

    private boolean isRunning(NodeRecord record) {
        SimulatedNode node = world.serverAt(record.address()).node;
        return node != null && node.links.self().life() == record.who().life();
    }

    private boolean isRepaired() {
        return client.results.stream()
                .flatMap(result -> result.chunks().stream())
                .allMatch(chunk -> world.copiesOf(chunk.sha256()) >= Math.min(3, world.servers.size()));
    }

    private boolean areVotersCurrent() {
        return world.history.replicas().stream()
                .map(replica ->
                        world.serverAt(replica.address()).disk.replicas.getOrDefault(replica.id(), ReplicaState.BLANK))
                .allMatch(state -> state.log().compareTo(world.history.end()) >= 0);
    }

    private void judge(RunStatus status) {
        RunRecord first = seen.run(status.id()).orElseThrow();
        if (!names(client.results).equals(names(first.state().results()))) {
            world.breach(Promise.P2).accept("the client was told of other results than were saved");
        }
        client.results.forEach(result ->
                result.chunks().forEach(chunk -> fetch("the saved result " + result.name(), chunk)));
        judge(first);
    }

    private void judge(RunRecord run) {
        RunState last = run.state();
        world.coverage.count(
                (run.id() == 1 ? "runs " : "rivals ") + last.phase().name().toLowerCase(Locale.ROOT));
        if (last.phase() == Phase.FAILED) {
            world.breach(Promise.P5)
                    .accept("run " + run.id() + " failed though it could have been recovered: " + last.error());
        }
        Outcome outcome = Optional.ofNullable(last.outcome())
                .map(seen::locate)
                .flatMap(blob -> fetch("the run's outcome", blob))
                .map(RecordCodec.of(Outcome.class)::decode)
                .orElse(null);
        checkersOf(run.id()).forEach((promise, checker) -> checker.stopped(last, outcome, world.breach(promise)));
    }

    private Map<Promise, Checker> checkersOf(long run) {
        return checkersByRun.computeIfAbsent(
                run,
                _ -> new EnumMap<>(
                        Map.of(Promise.P1, new SameAnswer(subject), Promise.P3, new ExactlyOnce(subject.outcome()))));
    }

    private Optional<byte[]> fetch(String what, BlobRef blob) {
        CompletableFuture<byte[]> fetched = client.fetch(blob);
        if (await(what + " did not come", REST_PATIENCE_NS, fetched::isDone) && fetched.isCompletedExceptionally()) {
            world.breach(Promise.P2)
                    .accept(what + " can't be had: " + fetched.exceptionNow().getMessage());
        }
        return fetched.state() == Future.State.SUCCESS ? Optional.of(fetched.resultNow()) : Optional.empty();
    }

    private void committed(LogEntry entry) {
        world.coverage.count(describe(entry));
        Ledger previous = seen;
        seen = entry.ledger;
        if (seen.runs().stream().map(RunRecord::identity).distinct().count()
                < seen.runs().size()) {
            world.breach(Promise.P3).accept("one submission made two runs");
        }
        if (world.history.replicas().stream().anyMatch(replica -> world.serverAt(replica.address()).worker)) {
            world.breach(Promise.P2).accept("a worker was made a voter");
        }
        if (!(entry.change instanceof Entry.Advance advance)
                || previous.run(advance.run()).isEmpty()) {
            return;
        }
        RunState before = previous.run(advance.run()).orElseThrow().state();
        RunState after = seen.run(advance.run()).orElseThrow().state();
        checkersOf(advance.run())
                .forEach((promise, checker) ->
                        checker.committed(before, advance.command(), after, world.breach(promise)));
        int quorum = hasShrunkToOneDisk() ? 1 : Math.min(3, world.conditions.machines()) / 2 + 1;
        after.results().stream()
                .skip(before.results().size())
                .filter(result ->
                        result.chunks().stream().anyMatch(chunk -> world.timesSynced(chunk.sha256()) < quorum))
                .forEach(result -> world.breach(Promise.P2)
                        .accept(result.name() + " counts as saved, but has not been synced on a quorum"));
    }

    private boolean hasShrunkToOneDisk() {
        return world.history.replicas().size() == 1
                && seen.roster().disks().stream()
                                .filter(disk -> disk.standing() != NodeState.REMOVED)
                                .count()
                        == 1;
    }

    private static String describe(LogEntry entry) {
        return switch (entry.change) {
            case null ->
                entry.previous == null || entry.previous.position.term() < entry.position.term()
                        ? "elections"
                        : "changes of voters";
            case Entry.Suspect _ -> "verdicts";
            case Entry.Revive _ -> "revivals";
            case Entry.Forget _ -> "nodes forgotten";
            case Entry.MoveAll _ -> "repairs";
            case Entry.Advance(long _, RunCommand.SecureFallback _) -> "fallbacks secured";
            case Entry.Rewire _ -> "runs started again on another build";
            case Entry.Trim _ -> "trims";
            case Entry.Advance(long _, RunCommand.Keep _) -> "records of chunks";
            case Entry.Advance(long _, RunCommand.Reassign reassign) ->
                "reassignments: "
                        + reassign.cause().name().toLowerCase(Locale.ROOT).replace('_', ' ');
            default -> "other entries";
        };
    }

    private static List<String> names(List<SavedResult> results) {
        return results.stream().map(SavedResult::name).toList();
    }
}
