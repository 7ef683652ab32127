package idem.cluster.leader;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.RunRecord;
import idem.cluster.net.Address;
import idem.cluster.net.Build;
import idem.engine.ports.Member;
import idem.engine.run.Coordinator;
import idem.engine.run.Progress;
import idem.engine.run.RunCommand;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a coordinator for each running run. */
final class Coordinators {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinators.class);

    private final Term term;
    private final RunPorts ports;
    private final Map<Long, Coordinator> byRun = new ConcurrentHashMap<>();
    private final Set<Long> stopping = new HashSet<>();

    Coordinators(Term term, RunPorts ports) {
        this.term = term;
        this.ports = ports;
    }

    void tick(Ledger ledger, List<Address> voters) {
        byRun.keySet()
                .removeIf(id -> ledger.run(id).filter(RunRecord::isRunning).isEmpty());
        List<RunRecord> running = ledger.running();
        if (running.isEmpty()) {
            return;
        }
        List<Member> live = ledger.roster().disks().stream()
                .filter(NodeRecord::isLive)
                .map(node -> new Member(
                        node.node(), node.disk(), node.who().cores(), voters.contains(node.address()), node.draining()))
                .toList();
        for (RunRecord run : running) {
            if (!run.origin().build().equals(Build.describe())) {
                stopForeign(run);
                continue;
            }
            try {
                Coordinator coordinator = byRun.computeIfAbsent(run.id(), this::create);
                if (coordinator != null) {
                    coordinator.update(run.state(), live);
                }
            } catch (RuntimeException e) {
                LOG.error("the coordinator of run {} broke", run.id(), e);
                var _ = advance(run.id(), new RunCommand.Fail("its coordinator broke, which is a bug in Idem: " + e));
            }
        }
    }

    /** May be called from any thread. */
    void receive(long run, int fromNode, byte[] packet) {
        Coordinator coordinator = byRun.get(run);
        if (coordinator != null) {
            coordinator.receive(fromNode, packet);
        }
    }

    Progress progress(long run) {
        Coordinator coordinator = byRun.get(run);
        return coordinator == null ? new Progress(0, 0) : coordinator.progress();
    }

    /** Builds that differ never connect, so this takes a restart of the whole cluster. */
    private void stopForeign(RunRecord run) {
        if (stopping.add(run.id())) {
            String why = "it was begun by " + run.origin().build() + ", and the cluster now runs " + Build.describe()
                    + "; its saved results stand, but submit it again for the rest";
            var _ = advance(run.id(), new RunCommand.Fail(why)).whenComplete((_, _) -> stopping.remove(run.id()));
        }
    }

    private @Nullable Coordinator create(long run) {
        return ports.forRun(run)
                .map(given -> new Coordinator(
                        given.network(), given.blobs(), command -> advance(run, command), System::nanoTime))
                .orElse(null);
    }

    private CompletableFuture<?> advance(long run, RunCommand command) {
        return term.commit(new Entry.Advance(run, command));
    }
}
