package idem.cluster.node;

import idem.cluster.consensus.LocalVoters;
import idem.cluster.consensus.Replica;
import idem.cluster.consensus.VoterDisk;
import idem.cluster.leader.Leadership;
import idem.cluster.leader.runs.RunPorts;
import idem.cluster.membership.Membership;
import idem.cluster.node.watchdog.Backlog;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.VoterId;
import idem.cluster.store.Holders;
import idem.cluster.store.Repairer;
import idem.cluster.time.Loop;
import idem.cluster.time.Tasks;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Transport;
import idem.engine.errors.Errors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one loop on which a node leads. It watches the node's replicas, and keeps a {@link Leadership} and a {@link
 * Repairer} for as long as one of them leads.
 */
final class ControlLoop implements AutoCloseable {
    static final String THREAD_NAME = "control";

    private static final long LEAST_TICK_MS = 20;

    /** A tick looks at every node, so a large cluster gets fewer of those that bring no news. */
    private static final int NODES_PER_TICK_MS = 10;

    /** The leader's {@link idem.cluster.leader.AwakeClock} would run slow between rarer ticks. */
    private static final long MOST_TICK_MS = 80;

    /** What the control loop takes of a usual core, for each tick. It includes the requests and entries between two ticks. */
    private static final long TICK_COST_NS = 400_000;

    private static final long TICK_COST_NS_PER_NODE = 150;

    private final Loop loop;
    private final Loop coordinating;
    private final Loop repairing;
    private final AtomicBoolean woken = new AtomicBoolean();
    private final int firstVoters;
    private final Address address;
    private final Calls calls;
    private final VoterDisk disk;
    private final LocalVoters replicas;
    private final Transport transport;
    private final RunPorts ports;
    private final RebuildPace rebuilds;
    private final Supplier<Membership> membership;
    private volatile @Nullable Leadership leadership;
    private @Nullable Repairer repairer;
    private long ledTerm = -1;
    private volatile boolean ticking;
    private volatile boolean closed;

    ControlLoop(
            ClusterConfig config,
            Transport transport,
            Machine machine,
            RunPorts ports,
            Supplier<Membership> membership) {
        this.transport = transport;
        this.ports = ports;
        this.membership = membership;
        address = Objects.requireNonNull(transport.self().address());
        firstVoters = VoterId.founding(config).size();
        calls = new Calls(transport);
        loop = machine.newLoop(THREAD_NAME);
        coordinating = machine.newLoop("coordinator");
        repairing = machine.newLoop("repair");
        rebuilds = new RebuildPace(loop.nanoTime());
        disk = machine.replicas();
        replicas = new LocalVoters(disk, config, address, calls, loop, this::wake);
    }

    LocalVoters replicas() {
        return replicas;
    }

    @Nullable
    Leadership leadership() {
        return leadership;
    }

    void start() {
        replicas.start();
        if (!replicas.held().isEmpty()) {
            wake();
        }
    }

    /**
     * Lists a turn of this loop, and the syncing and applying of all that the replicas' logs hold now. Ratis sends heartbeats whatever
     * becomes of those, so the other voters can't tell that a leader is stuck. It may block.
     */
    List<Backlog> backlogs() {
        List<Backlog> all = new ArrayList<>();
        if (ticking) {
            all.add(new Backlog(loop.progress(), Tasks.call(() -> true, loop)::isDone));
            for (Replica voter : replicas.loaded().toList()) {
                long index = voter.report().log().index();
                BooleanSupplier hasStopped = () -> replicas.loaded().noneMatch(voter::equals);
                all.add(new Backlog(Optional.empty(), () -> hasStopped.getAsBoolean() || voter.hasSynced(index)));
                all.add(new Backlog(voter.applying(), () -> hasStopped.getAsBoolean() || voter.hasApplied(index)));
            }
        }
        return all;
    }

    @Override
    public void close() {
        closed = true;
        loop.execute(this::resign);
        loop.close();
        coordinating.close();
        repairing.close();
        replicas.close();
    }

    /** Ratis calls this before it completes a proposal, so the tick comes before whatever awaits the proposal. */
    private void wake() {
        if (woken.compareAndSet(false, true)) {
            loop.execute(this::tick);
        }
    }

    private Duration tickGap() {
        int nodes = leadership == null ? 0 : membership.get().directory().live().size();
        return Duration.ofMillis(Math.clamp(nodes / NODES_PER_TICK_MS, LEAST_TICK_MS, MOST_TICK_MS));
    }

    private void tick() {
        woken.set(false);
        // Most nodes never have a replica, and are spared the thread and its ticks.
        if (!ticking) {
            ticking = true;
            loop.every(this::tickGap, this::tick);
            // A thread has the priority of the one that starts it, so these must be there before NetworkPriority lowers
            // them.
            coordinating.execute(() -> {});
            repairing.execute(() -> {});
        }
        try {
            if (leadership != null && (leadership.isOver() || isDueForRebuild(leadership))) {
                resign();
            }
            if (leadership == null && !closed) {
                replicas.leading().ifPresent(this::lead);
            }
            Leadership now = leadership;
            if (now != null) {
                now.tick();
                loop.charge(TICK_COST_NS
                        + TICK_COST_NS_PER_NODE
                                * membership.get().directory().live().size());
            }
        } catch (RuntimeException | Error e) {
            // What the leadership held may be half updated. The next tick builds it again from the ledger.
            resign();
            if (!(e instanceof OutOfMemoryError)) {
                rebuilds.erred(loop.nanoTime());
            }
            Errors.report("the control thread, which starts afresh,", e);
        }
    }

    private boolean isDueForRebuild(Leadership current) {
        if (current.hasErred()) {
            rebuilds.erred(loop.nanoTime());
        }
        return current.hasErred() && !rebuilds.mustWait(loop.nanoTime());
    }

    /** A replica that was elected on its way out of the group serves nobody. Ratis ends the change, and it steps down. */
    private void lead(Replica voter) {
        long term = voter.leadingTerm();
        // The wait for a rebuild does not hold up the leadership of a later term.
        boolean mustWait = term == ledTerm && rebuilds.mustWait(loop.nanoTime());
        if (term >= 0 && !mustWait && voter.configuration().replicas().contains(voter.replica())) {
            ledTerm = term;
            rebuilds.builds(loop.nanoTime());
            Leadership begun = new Leadership(
                    new Leader(term, address),
                    voter,
                    replicas,
                    disk,
                    calls,
                    ports,
                    membership.get(),
                    new Holders(transport, membership.get().directory(), loop),
                    firstVoters,
                    loop,
                    coordinating);
            leadership = begun;
            repairer = new Repairer(transport, membership.get().directory(), begun, repairing);
        }
    }

    private void resign() {
        Leadership ended = leadership;
        leadership = null;
        if (ended != null) {
            ended.close();
        }
        if (repairer != null) {
            repairer.close();
            repairer = null;
        }
    }
}
