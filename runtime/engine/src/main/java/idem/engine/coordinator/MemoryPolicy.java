package idem.engine.coordinator;

import idem.engine.coordinator.Rivals.Company;
import idem.engine.coordinator.Shortage.Relief;
import idem.engine.coordinator.Shortage.Remedy;
import idem.engine.placement.Rebalancer;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.protocol.Report.OutOfMemory.Strain;
import idem.engine.run.ExecutionState;
import idem.engine.run.RunCommand;
import idem.engine.run.ShardRecord;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gathers the facts of each {@link Shortage} that the hosts report, and carries out its remedy. A host repeats its report until that is
 * answered, so a run that waits is judged again as nodes come and go. The coordinator calls it under its own lock.
 */
final class MemoryPolicy {
    private static final System.Logger LOG = System.getLogger(MemoryPolicy.class.getName());

    private enum State {
        GOING,
        /** It has restarted too many nodes while others were away, so the shards of those that it loses now are not recovered. */
        PARKED,
        /** This attempt is about to end. */
        GIVEN_UP
    }

    private final Network network;
    private final Proposer proposer;
    private final NodePool pool;
    private final ShardMover mover;
    private final Runnable awaitNodes;
    private final HeapOverflows overflows = new HeapOverflows();

    /** For each node, the epoch of the report that was heard while the run had no company. Runs that come later are not to blame for it. */
    private final Map<Integer, Integer> filledAloneIn = new HashMap<>();

    private Rivals rivals = Rivals.NONE;
    private State state = State.GOING;
    private int parkedAtCommit;

    /** Makes one that runs {@code awaitNodes} whenever it finds that the run is still waiting for room. */
    MemoryPolicy(Network network, Proposer proposer, NodePool pool, ShardMover mover, Runnable awaitNodes) {
        this.network = network;
        this.proposer = proposer;
        this.pool = pool;
        this.mover = mover;
        this.awaitNodes = awaitNodes;
    }

    void setRivals(Rivals others) {
        rivals = others;
    }

    boolean hasGivenUp() {
        return state == State.GIVEN_UP;
    }

    /** Call it at each update. */
    void see(ExecutionState execution) {
        List<Member> away = pool.away();
        overflows.see(execution.epoch(), away);
        if (state == State.PARKED
                && (!overflows.isAnyExcusing(away)
                        || execution.committed() > parkedAtCommit + HeapOverflows.EPOCHS_TO_FORGIVE)) {
            state = State.GOING;
        }
    }

    /** Says whether lost shards must wait for the nodes that are away, since they would only restart another. */
    boolean holdsRecoveryBack() {
        if (state == State.PARKED) {
            awaitNodes.run();
        }
        return state == State.PARKED;
    }

    void hear(EpochContext now, int node, Report.NodeRestarted restarted) {
        pool.needEveryHeap();
        if (overflows.hasForgiven(node)) {
            network.toHost(node, new Direction.RestartsForgiven().toPacket());
            return;
        }
        boolean isTooMany = pool.live().stream()
                .filter(member -> member.node() == node)
                .anyMatch(member -> !overflows.allowsRestarts(now.execution(), member, restarted.times()));
        if (!isTooMany || !canAct()) {
            return;
        }
        Relief relief = overflows.isAnyExcusing(pool.away())
                ? Relief.AWAITED
                : overflows.isExcused() ? Relief.AT_HAND : Relief.NONE;
        Remedy remedy = remedyFor(now, Strain.NONE, relief, rivals.company());
        if (remedy != Remedy.WAIT) {
            apply(remedy, now, node, restarted.why());
        } else if (state == State.GOING) {
            state = State.PARKED;
            parkedAtCommit = now.execution().committed();
        }
    }

    /** A report counts though its shards have moved since: a full node is often suspected before it can tell. */
    void hear(EpochContext now, int node, Report.OutOfMemory full) {
        pool.needEveryHeap();
        ExecutionState execution = now.execution();
        boolean isCurrent = execution.shards().stream()
                .map(ShardRecord::owner)
                .anyMatch(owner -> owner.node() == node && owner.incarnation() <= full.epoch());
        pool.all().stream()
                .filter(member -> member.node() == node || member.former() == node)
                .forEach(member -> overflows.hearOfFilling(execution, member.disk(), full.epoch()));
        byte[] answer = new Direction.DealtAgain(full.epoch()).toPacket();
        if (!isCurrent && (full.strain() != Strain.NONE || overflows.isAnswered(full.epoch()))) {
            network.toHost(node, answer);
            return;
        }
        if (!canAct()) {
            return;
        }
        Relief relief = reliefFor(now, node, full.shards(), isCurrent);
        Remedy remedy = remedyFor(now, full.strain(), relief, companyAt(node, full.epoch()));
        switch (remedy) {
            case DISREGARD, RESTART_IN_PLACE, ECONOMIZE, DEAL_TO_THE_BRIM, DEAL -> network.toHost(node, answer);
            case WAIT, MAKE_ROOM, STOP_SKIPPING, FAIL -> {}
        }
        if (remedy != Remedy.WAIT || isCurrent) {
            apply(remedy, now, node, full.why());
        }
    }

    private boolean canAct() {
        return !proposer.isDeciding() && !pool.admitted().isEmpty();
    }

    private Relief reliefFor(EpochContext now, int node, List<Integer> shards, boolean isCurrent) {
        boolean mayDeal = overflows.allowsDeal(now.execution());
        if (shards.isEmpty()) {
            // An owner that names none has not got through the view that gave it some.
            return !now.epoch().isOwner(node) ? Relief.NEEDLESS : mayDeal ? Relief.AT_HAND : Relief.NONE;
        }
        boolean partedAmongAll = now.placement().wouldPart(shards, pool.all());
        if ((isCurrent || partedAmongAll) && now.placement().wouldPart(shards, pool.admitted())) {
            return mayDeal ? Relief.AT_HAND : Relief.NONE;
        } else if (!partedAmongAll) {
            return Relief.NONE;
        }
        // A run that stands still moves nothing, and would hold a drain up.
        return isCurrent && pool.isAnyToBeDrained(now.epoch().owners()) ? Relief.AT_HAND : Relief.AWAITED;
    }

    private Company companyAt(int node, int epoch) {
        Company company = rivals.company();
        if (company == Company.NONE) {
            filledAloneIn.put(node, epoch);
        }
        return filledAloneIn.getOrDefault(node, -1) == epoch ? Company.NONE : company;
    }

    private Remedy remedyFor(EpochContext now, Strain strain, Relief relief, Company company) {
        var shortage = new Shortage(
                strain,
                relief,
                company,
                pool.expectsNodes(),
                now.state().skipping().isSmaller());
        LOG.log(Level.DEBUG, () -> shortage + " calls for " + shortage.remedy());
        return shortage.remedy();
    }

    private void apply(Remedy remedy, EpochContext now, int node, String why) {
        switch (remedy) {
            case DISREGARD -> {}
            case RESTART_IN_PLACE -> mover.restartOn(now, node);
            case ECONOMIZE -> mover.deal(now);
            case DEAL_TO_THE_BRIM -> {
                pool.fillToTheBrim();
                deal(now);
            }
            case DEAL -> deal(now);
            case WAIT -> {
                now.placement().tell(Rebalancer::hearOfFullNode);
                awaitNodes.run();
            }
            case MAKE_ROOM -> {
                state = State.GIVEN_UP;
                rivals.makeRoom();
            }
            case STOP_SKIPPING, FAIL -> {
                state = State.GIVEN_UP;
                proposer.decide(new RunCommand.Fail(why));
            }
        }
    }

    private void deal(EpochContext now) {
        now.placement().tell(Rebalancer::hearOfFullNode);
        overflows.countDeal(now.execution());
        mover.deal(now);
    }
}
