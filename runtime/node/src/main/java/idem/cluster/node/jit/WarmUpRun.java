package idem.cluster.node.jit;

import idem.cluster.node.Machine.Hosted;
import idem.cluster.transport.Service;
import idem.engine.coordinator.Coordinator;
import idem.engine.coordinator.SpotChecks;
import idem.engine.plan.ProgramCache;
import idem.engine.plan.Submission;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One run of a {@link WarmUp}, by real hosts and a real coordinator. It has no control group, and touches no disk. */
public final class WarmUpRun {
    private static final long TICK_MS = 20;

    /** Often enough to be compiled, and seldom enough to leave most of the time to the program. */
    private static final SpotChecks.Budget SPOT_CHECKS =
            new SpotChecks.Budget(0.1, SpotChecks.Budget.ENDLESS.starts(), 0.1, 0);

    /** Must be what makes the node's other hosts, since compiled code is thrown away when it meets other classes. */
    public interface HostFactory {
        Hosted host(long run, int node, BlobRef plan, Network network, Blobs blobs, ProgramCache programs);
    }

    private record OneMachine() implements SpotChecks.Machines {
        @Override
        public String machineOf(int node) {
            return "";
        }

        @Override
        public String describe(int node) {
            return "this machine";
        }

        @Override
        public boolean leads(int node) {
            return false;
        }
    }

    private final WarmUpNetwork stage;
    private final HostFactory factory;
    private final ProgramCache programs;
    private final long run;
    private final MemoryBlobs blobs = new MemoryBlobs();
    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    private final Coordinator coordinator;
    private RunState state;

    WarmUpRun(WarmUpNetwork stage, HostFactory factory, ProgramCache programs, Submission submission, int number) {
        this.stage = stage;
        this.factory = factory;
        this.programs = programs;
        // The machine knows each host by a run's id, and no real run has one of these.
        run = Long.MAX_VALUE / 2 + (long) number * (stage.members().size() + 1);
        List<BlobRef> packs = submission.packs().stream().map(blobs::put).toList();
        state = RunState.submitted(blobs.put(submission.plan()), packs, submission.shards())
                .along(submission.line());
        coordinator = new Coordinator(
                stage.networkOf(stage.members().getFirst(), run), blobs, this::propose, System::nanoTime);
        // Or a node's first sample would be slow, and would throw away the compiled code that it is taken in.
        coordinator.spotCheck(new OneMachine(), SPOT_CHECKS);
    }

    /**
     * Runs on the calling thread and the machine's workers, and returns how many results were saved.
     *
     * @param grace how much longer than {@code length} it may wait for its first result
     */
    int run(Duration length, Duration grace) throws InterruptedException {
        List<Hosted> hosts = new ArrayList<>();
        try {
            stage.members().forEach(member -> hosts.add(host(member)));
            coordinate(System.nanoTime() + length.toNanos(), grace.toNanos());
        } finally {
            for (Hosted hosted : hosts) {
                hosted.host().close();
                hosted.release().run();
            }
        }
        if (!state.error().isEmpty()) {
            throw new IllegalStateException(state.error());
        }
        return state.results().size();
    }

    private Hosted host(Member member) {
        Hosted hosted = factory.host(
                run + member.node(), member.node(), state.plan(), stage.networkOf(member, run), blobs, programs);
        stage.transportOf(member).onTimedMessage(Service.HOST, (_, label, packet, transit) -> {
            if (label.run() == run) {
                hosted.host().receive(label.fromNode(), packet, transit);
            }
        });
        return hosted;
    }

    private void coordinate(long endNs, long graceNs) throws InterruptedException {
        stage.transportOf(stage.members().getFirst()).onMessage(Service.COORDINATOR, (_, label, packet) -> {
            if (label.run() == run) {
                events.add(() -> coordinator.receive(label.fromNode(), packet));
            }
        });
        while (System.nanoTime() - endNs < (state.results().isEmpty() ? graceNs : 0)) {
            coordinator.update(state, stage.members());
            Runnable event = events.poll(TICK_MS, TimeUnit.MILLISECONDS);
            if (event != null) {
                event.run();
            }
        }
    }

    private CompletableFuture<?> propose(RunCommand command) {
        return CompletableFuture.runAsync(
                () -> {
                    state = state.apply(command);
                    coordinator.update(state, stage.members());
                },
                events::add);
    }
}
