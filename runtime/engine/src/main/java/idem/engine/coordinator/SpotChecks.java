package idem.engine.coordinator;

import idem.engine.errors.Errors;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.replay.Sample;
import idem.engine.replay.Verdict;
import idem.engine.run.RunState;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has one node after another record a sample of its work, and another replay it, as often as two budgets allow. One is a share
 * of the run's CPU time. The other is a share of the clock, since a run may have to wait for any node that is held up. The
 * coordinator calls it under its own lock.
 *
 * <p>A replaying process is dear to start, so all nodes share one, and a second checks that one's machine. They start where
 * the run misses a core least, which in a large cluster is on voters without shards.
 */
public final class SpotChecks {
    static final String WHAT = "the ordering of spot checks";

    /** What a run must have set aside before it may start a process. */
    private static final long START_NS = 400_000_000;

    /** Of the clock, no more than this can be saved up, and so be spent at once. */
    private static final long MOST_SAVED_NS = 400_000_000;

    /** With less than this left of either budget, the classes that have had least of it go first. */
    private static final long SHORT_NS = 200_000_000;

    /** For each class, a round of all the nodes may spend this on recording. So the more wait for a node, the less it is held up. */
    private static final long RECORDING_PER_ROUND_NS = 24_000_000;

    private static final long LEAST_RECORDING_NS = 500_000;

    private static final long MOST_SAMPLED_NS = 8 * Sample.STRETCH_NS;

    private static final long LEAST_CALL_NS = 20_000_000;
    private static final long MOST_CALL_NS = 2_000_000_000;

    /** About how many times as long a call may take without the optimizing compiler and the kernels. */
    private static final int SLOWDOWN = 10;

    private static final long SLACK_NS = 5_000_000_000L;
    private static final System.Logger LOG = System.getLogger(SpotChecks.class.getName());

    /** What the engine does not know of its nodes. */
    public interface Machines {
        /** Returns a name that is equal for the nodes of one machine. */
        String machineOf(int node);

        String describe(int node);

        boolean leads(int node);
    }

    /**
     * What checks may cost.
     *
     * @param checks a share of the time that shards have had workers, for recording and replaying
     * @param starts another, for starting processes
     * @param delay a share of the clock, for which nodes with shards may be held up
     * @param graceNs how long the run must have gone on before a process may start beside shards, so that none does in a short run
     */
    public record Budget(double checks, double starts, double delay, long graceNs) {
        public static final Budget USUAL = new Budget(0.01, 0.02, 0.02, 5_000_000_000L);

        /** For a run that exists only to exercise the checks. */
        public static final Budget ENDLESS = new Budget(1e4, 1e4, 1e4, 0);
    }

    /** The nodes that have shards, those of them that have hubs, and those that are kept for the heaviest hubs. */
    record Duties(Set<Integer> owners, Set<Integer> hubs, List<Integer> dedicated) {}

    private final Network network;
    private final NodePool pool;
    private final Machines machines;
    private final Budget budget;
    private final Random chance;
    private final List<Integer> leftInRound = new ArrayList<>();
    private final Set<Integer> started = new HashSet<>();
    private final Map<Integer, ClassAccounts> accounts = new HashMap<>();
    private final long sinceNs;
    private long workNs;
    private long sampledNs = Sample.STRETCH_NS;
    private long checksNs;
    private long startsNs;
    private long delayLeftNs;
    private long advancedNs;
    private long check;
    private boolean isUnderWay;
    private long overdueNs;
    private @Nullable String alarm;

    SpotChecks(Network network, NodePool pool, Machines machines, Budget budget, long nowNs) {
        this.network = network;
        this.pool = pool;
        this.machines = machines;
        this.budget = budget;
        chance = new Random(nowNs);
        sinceNs = nowNs;
        advancedNs = nowNs;
        // So an answer to another coordinator does not pass for one to this.
        check = nowNs;
    }

    /** Says why the run must fail, if it must. */
    Optional<String> alarm() {
        return Optional.ofNullable(alarm);
    }

    void hear(Report.Status status) {
        workNs += status.loads().stream()
                .mapToLong(load -> load.busyNs() + load.lendableNs())
                .sum();
    }

    void hear(int checker, Report.Replayed replayed, Set<Integer> owners) {
        LOG.log(Level.DEBUG, () -> "node " + checker + " says " + replayed);
        Verdict verdict = replayed.verdict();
        if (!verdict.difference().isEmpty() && alarm == null) {
            alarm = "a spot check on " + machines.describe(checker) + " repeated work of "
                    + machines.describe(replayed.source()) + " without the optimizing compiler, and disagrees about "
                    + verdict.difference() + RunState.EITHER_IS_WRONG;
        }
        Errors.survive(WHAT, () -> charge(checker, replayed, owners));
    }

    private void charge(int checker, Report.Replayed replayed, Set<Integer> owners) {
        Verdict verdict = replayed.verdict();
        isUnderWay &= replayed.check() != check;
        checksNs += replayed.overheadNs() + verdict.cpuNs();
        startsNs += verdict.startNs();
        if (verdict.startNs() == 0) {
            accountsOf(replayed.source()).charge(verdict.classes());
            resizeSamples(verdict.classes(), replayed.overheadNs() + verdict.cpuNs());
        }
        delayLeftNs -= replayed.overheadNs()
                + (owners.contains(checker)
                        ? verdict.cpuNs() / pool.coresByNode().getOrDefault(checker, 1)
                        : 0);
    }

    void advance(Supplier<Duties> duties, long nowNs) {
        delayLeftNs = Math.min(MOST_SAVED_NS, delayLeftNs + (long) (budget.delay() * (nowNs - advancedNs)));
        advancedNs = nowNs;
        isUnderWay &= nowNs - overdueNs < 0;
        if (isUnderWay || delayLeftNs <= 0 || checksNs >= earnedNs() || (started.isEmpty() && !affordsStart())) {
            return;
        }
        leftInRound.removeIf(node -> !pool.isLive(node));
        if (leftInRound.isEmpty()) {
            pool.live().forEach(member -> leftInRound.add(member.node()));
            Collections.shuffle(leftInRound, chance);
            accounts.keySet().removeIf(node -> !pool.isLive(node));
        }
        if (!leftInRound.isEmpty()) {
            int source = leftInRound.removeLast();
            checkerFor(source, duties.get(), nowNs).ifPresent(checker -> order(source, checker, nowNs));
        }
    }

    /** A check has a cost of its own, whatever it compares. Samples grow while that is most of it, or the budget would buy little. */
    private void resizeSamples(List<Verdict.ClassCost> classes, long checkNs) {
        long comparingNs = classes.stream().mapToLong(Verdict.ClassCost::ns).sum();
        if (comparingNs > checkNs / 2) {
            sampledNs = Math.max(Sample.STRETCH_NS, sampledNs / 2);
        } else if (comparingNs < checkNs / 4 && !classes.isEmpty()) {
            sampledNs = Math.min(MOST_SAMPLED_NS, 2 * sampledNs);
        }
    }

    private ClassAccounts accountsOf(int node) {
        return accounts.computeIfAbsent(node, _ -> new ClassAccounts());
    }

    private long earnedNs() {
        return (long) (budget.checks() * workNs);
    }

    private boolean affordsStart() {
        return budget.starts() * workNs >= Math.max(startsNs, started.size() * START_NS) + START_NS;
    }

    /** A machine checks itself only while no other can. */
    private Optional<Integer> checkerFor(int source, Duties duties, long nowNs) {
        String machine = machines.machineOf(source);
        boolean mayStart = affordsStart();
        boolean isYoung = nowNs - sinceNs < budget.graceNs();
        return pool.live().stream()
                .map(Member::node)
                .filter(node -> !duties.dedicated().contains(node))
                .filter(node -> started.contains(node)
                        || (mayStart && !(isYoung && duties.owners().contains(node))))
                .min(Comparator.<Integer, Boolean>comparing(
                                node -> machines.machineOf(node).equals(machine))
                        .thenComparing(node -> !started.contains(node))
                        .thenComparing(machines::leads)
                        .thenComparing(duties.hubs()::contains)
                        .thenComparing(duties.owners()::contains));
    }

    private void order(int source, int checker, long nowNs) {
        long longestCallNs = Math.clamp(earnedNs() / SLOWDOWN, LEAST_CALL_NS, MOST_CALL_NS);
        long mostReplayNs = SLOWDOWN * longestCallNs + SLACK_NS;
        started.add(checker);
        isUnderWay = true;
        overdueNs = nowNs + mostReplayNs + SLACK_NS;
        long recordingNs = Math.max(
                LEAST_RECORDING_NS, RECORDING_PER_ROUND_NS / pool.live().size());
        // While samples are longer than usual, leaving a class out would save little.
        boolean isShort = sampledNs == Sample.STRETCH_NS && Math.min(earnedNs() - checksNs, delayLeftNs) < SHORT_NS;
        var limits = new Sample.Limits(
                longestCallNs,
                sampledNs,
                recordingNs,
                isShort ? accountsOf(source).nextToPassOver() : List.of());
        network.toHost(source, new Direction.TakeSample(++check, checker, limits, mostReplayNs).toPacket());
    }
}
