package idem.fuzzer;

import idem.cluster.transport.Sha256;
import idem.engine.coordinator.Coordinator;
import idem.engine.frames.ProgramThread;
import idem.engine.host.HostSettings;
import idem.engine.host.RunHost;
import idem.engine.ports.BlobGoneException;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.ports.Retention;
import idem.engine.ports.SharedBytes;
import idem.engine.ports.Threads;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.shard.Tuning;
import idem.engine.snapshot.Paging;
import idem.engine.wire.RecordCodec;
import idem.testkit.simulation.Coverage;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.Layout;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Violation;
import idem.testkit.simulation.Violation.Promise;
import idem.verifier.outcome.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Real hosts and a real coordinator on real threads and the real clock, in one process, so that threads can race. Packets and
 * blobs stay in memory. Nodes are killed, wrongly suspected and drained, leaders change, and checkpoints are lost.
 */
final class RealThreads {
    private static final long STUCK_NS = 40_000_000_000L;

    private final Dice dice;
    private final Layout layout;
    private final HostSettings settings;
    private final Map<String, byte[]> durable = new ConcurrentHashMap<>();
    private final Map<String, byte[]> checkpoints = new ConcurrentHashMap<>();
    private final List<Host> hosts = new CopyOnWriteArrayList<>();
    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    private final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
    private Coordinator coordinator;
    private RunState state;

    private RealThreads(Subject subject, long seed) {
        dice = new Dice(seed);
        layout = subject.inShards(dice.pick(List.of(3, 7, 12, 30)));
        Tuning tuning = new Tuning(
                        dice.scale(20_000, 4_000_000), (int) dice.scale(8, 256), dice.scale(1 << 10, 1 << 22), false)
                .with(new Paging(dice.oneIn(3) ? 50 : 8192, 3))
                .withBriefTurnNs(dice.scale(16_000, 1_000_000));
        settings =
                new HostSettings(3, dice.scale(16 << 10, 8 << 20), dice.oneIn(3) ? tuning.withEagerInterims() : tuning);
        var submission = layout.submission();
        state = RunState.submitted(
                        put(durable, submission.plan()),
                        submission.packs().stream()
                                .map(pack -> put(durable, pack))
                                .toList(),
                        submission.shards())
                .along(submission.line());
        for (int left = dice.between(1, 4); left > 0; left--) {
            boot();
        }
        coordinator = newCoordinator();
    }

    static Verdict run(Subject subject, long seed) throws InterruptedException {
        var run = new RealThreads(subject, seed);
        try {
            run.runUnderFaults();
            return run.judge(subject, seed);
        } finally {
            run.hosts.forEach(Host::kill);
        }
    }

    private void runUnderFaults() throws InterruptedException {
        int faults = dice.between(0, 10);
        long gapNs = dice.scale(10_000_000, 300_000_000);
        long faultNs = System.nanoTime() + dice.upTo(gapNs);
        long movedNs = System.nanoTime();
        long requests = -1;
        while (state.phase() == Phase.RUNNING && System.nanoTime() - movedNs < STUCK_NS) {
            update();
            Runnable event = events.poll(5, TimeUnit.MILLISECONDS);
            if (event != null) {
                event.run();
            }
            if (faults > 0 && System.nanoTime() > faultNs) {
                faults--;
                strike();
                faultNs = System.nanoTime() + dice.upTo(gapNs);
            }
            long now = coordinator.progress().requests();
            movedNs = now > 0 && now != requests ? System.nanoTime() : movedNs;
            requests = now > 0 ? now : requests;
        }
    }

    private Verdict judge(Subject subject, long seed) {
        BlobRef outcome = state.outcome();
        if (state.phase() == Phase.RUNNING) {
            violations.add(new Violation(
                    Promise.PROGRESS,
                    "the run is stuck in epoch " + state.execution().epoch()));
            Thread.getAllStackTraces()
                    .forEach((thread, stack) -> Arrays.stream(stack)
                            .filter(frame -> frame.getClassName().startsWith("idem.engine"))
                            .limit(8)
                            .forEach(frame -> System.err.println("    " + thread.getName() + " " + frame)));
        } else if (state.phase() == Phase.FAILED || outcome == null) {
            violations.add(new Violation(Promise.P5, "the run failed: " + state.error()));
        } else {
            byte[] encoded = Objects.requireNonNull(durable.get(outcome.sha256()));
            violations.addAll(Answers.compare(
                    subject, state.results(), RecordCodec.of(Outcome.class).decode(encoded)));
        }
        var coverage = new Coverage();
        coverage.add("epochs", state.execution().epoch());
        coverage.add("recoveries", state.recoveries());
        return new Verdict(seed, violations.stream().limit(4).toList(), coverage, 0);
    }

    private void strike() {
        Host host = dice.pick(hosts.stream().filter(each -> !each.dead).toList());
        long untilNs = System.nanoTime() + dice.scale(5_000_000, 300_000_000);
        switch (dice.between(0, 8)) {
            case 0, 1 -> {
                host.kill();
                boot();
            }
            case 2, 3, 4 -> host.suspectedUntilNs = untilNs;
            case 5, 6 -> host.drainingUntilNs = untilNs;
            case 7 -> coordinator = newCoordinator();
            default -> {
                checkpoints.clear();
                host.suspectedUntilNs = untilNs;
            }
        }
    }

    private void update() {
        long nowNs = System.nanoTime();
        coordinator.update(
                state,
                hosts.stream()
                        .filter(host -> !host.dead && nowNs > host.suspectedUntilNs)
                        .map(host -> new Member(
                                host.number, host.number, host.number, 3, true, nowNs < host.drainingUntilNs))
                        .toList());
    }

    private Coordinator newCoordinator() {
        Host any = hosts.getFirst();
        Network network = new Network() {
            @Override
            public void toHost(int node, byte[] packet) {
                hosts.get(node).take(any.number, packet);
            }

            @Override
            public void toCoordinator(byte[] packet) {}
        };
        return new Coordinator(
                network,
                any,
                command -> CompletableFuture.runAsync(
                        () -> {
                            state = state.apply(command);
                            update();
                        },
                        events::add),
                System::nanoTime);
    }

    private void boot() {
        hosts.add(new Host(hosts.size(), dice.oneIn(2)));
    }

    private static BlobRef put(Map<String, byte[]> store, byte[] content) {
        String name = Sha256.of(content);
        store.put(name, content);
        return new BlobRef(name, content.length, List.of(0));
    }

    /** One node, which is all the ports of its host. */
    private final class Host implements Network, Blobs, Threads {
        final int number;
        final boolean sharesWrites;
        final ThreadPoolExecutor workers = new ThreadPoolExecutor(
                3,
                3,
                1,
                TimeUnit.DAYS,
                new LinkedBlockingQueue<>(),
                task -> {
                    var worker = new ProgramThread(task, "worker");
                    worker.allowKernels();
                    return worker;
                },
                new ThreadPoolExecutor.DiscardPolicy());
        final ScheduledThreadPoolExecutor wire =
                new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
        final ScheduledThreadPoolExecutor timer =
                new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
        final RunHost runHost;
        volatile boolean dead;
        long suspectedUntilNs = Long.MIN_VALUE;
        long drainingUntilNs = Long.MIN_VALUE;

        Host(int number, boolean sharesWrites) {
            this.number = number;
            this.sharesWrites = sharesWrites;
            runHost = new RunHost(
                    number,
                    state.plan(),
                    this,
                    this,
                    this,
                    System::nanoTime,
                    System::nanoTime,
                    settings,
                    _ -> layout.loadedOn(number),
                    null);
            var _ = timer.scheduleWithFixedDelay(watched(runHost::tick), 5, 5, TimeUnit.MILLISECONDS);
        }

        void kill() {
            dead = true;
            runHost.close();
            workers.shutdown();
            wire.shutdownNow();
            timer.shutdownNow();
        }

        void take(int from, byte[] packet) {
            wire.execute(watched(() -> runHost.receive(from, packet)));
        }

        private Runnable watched(Runnable task) {
            return () -> {
                try {
                    task.run();
                } catch (RuntimeException | Error e) {
                    if (!dead) {
                        violations.add(new Violation(
                                Promise.P5,
                                "a thread of a node threw " + e + " at " + Arrays.toString(e.getStackTrace())));
                    }
                }
            };
        }

        @Override
        public void toHost(int node, byte[] packet) {
            if (!dead && node < hosts.size()) {
                hosts.get(node).take(number, packet);
            }
        }

        @Override
        public void toHostSharing(int node, byte[] head, SharedBytes rest, long lingerNs) {
            if (!dead && node < hosts.size()) {
                Host to = hosts.get(node);
                to.wire.execute(to.watched(() -> to.runHost.receive(number, rest.copyAfter(head))));
            }
        }

        @Override
        public boolean sharesWrites() {
            return sharesWrites;
        }

        @Override
        public void toCoordinator(byte[] packet) {
            if (!dead) {
                events.add(() -> coordinator.receive(number, packet));
            }
        }

        @Override
        public CompletableFuture<BlobRef> putCheckpoint(int epoch, byte[] content) {
            return CompletableFuture.supplyAsync(() -> put(checkpoints, content), timer);
        }

        @Override
        public CompletableFuture<BlobRef> putDurable(byte[] content) {
            return CompletableFuture.completedFuture(put(durable, content));
        }

        @Override
        public CompletableFuture<byte[]> get(BlobRef blob) {
            return CompletableFuture.supplyAsync(
                    () -> {
                        byte[] content = durable.getOrDefault(blob.sha256(), checkpoints.get(blob.sha256()));
                        if (content == null) {
                            throw new BlobGoneException("destroyed");
                        }
                        return content;
                    },
                    timer);
        }

        @Override
        public boolean isFullyHeld(int epoch, BlobRef checkpoint) {
            return checkpoints.containsKey(checkpoint.sha256());
        }

        @Override
        public void retainCheckpoints(Retention retention) {}

        @Override
        public boolean areWanted() {
            return !workers.getQueue().isEmpty();
        }

        @Override
        public void execute(Runnable task) {
            workers.execute(watched(task));
        }
    }
}
