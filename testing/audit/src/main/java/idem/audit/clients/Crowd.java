package idem.audit.clients;

import idem.audit.record.Logbook;
import idem.audit.record.Observation;
import idem.audit.record.Promise;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Transport;
import idem.engine.run.Phase;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** All the clients of an audit. They only talk to the cluster, so it may be anywhere, and be harmed by anyone. */
public final class Crowd {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration PAUSE = Duration.ofMillis(200);
    /** How long the cluster has, once faults have ended, to end every run. */
    private static final Duration TIME_TO_END = Duration.ofMinutes(3);

    private final ClusterConfig config;
    private final Logbook logbook;
    private final ExecutorService threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final List<Future<?>> clients = new ArrayList<>();
    private final Set<Address> everVoters = ConcurrentHashMap.newKeySet();
    private volatile boolean open = true;

    private interface Errand {
        void run(Witness witness, RandomGenerator random) throws IOException, InterruptedException;
    }

    /** Starts {@code customers} that submit runs of about {@code scale}, and the clients that read after them. */
    public Crowd(
            ClusterConfig config,
            Logbook logbook,
            SplittableRandom seeds,
            int customers,
            Repertoire programs,
            int scale)
            throws IOException {
        this.config = config;
        this.logbook = logbook;
        for (int i = 0; i < customers; i++) {
            repeat(
                    seeds.split(),
                    (witness, random) -> new Customer(witness, random, programs, scale, () -> open).runOne());
        }
        repeat(seeds.split(), this::reread);
        repeat(seeds.split(), (_, random) -> {
            try (Witness newcomer = connect(PATIENCE)) {
                everVoters.addAll(newcomer.roll().voters());
                reread(newcomer, random);
                Thread.sleep(PAUSE.multipliedBy(5));
            }
        });
        Calls calls = new Calls(Transport.client(config));
        repeat(seeds.split(), (witness, _) -> askEveryVoter(calls, witness));
    }

    /** Adds a client that asks the nodes for counters, which show whether the runs reached lending and interim checkpoints. */
    public void keepCounting() {
        repeat(new SplittableRandom(0), (witness, _) -> {
            for (RunStatus run : witness.roll().runs()) {
                if (run.phase() == Phase.RUNNING) {
                    witness.count(run.id());
                }
            }
            Thread.sleep(PAUSE);
        });
    }

    /** Lets each client finish its errand, and leaves the runs as they are. */
    public void disperse() throws InterruptedException, ExecutionException {
        open = false;
        for (Future<?> client : clients) {
            client.get();
        }
    }

    /** Call it once faults have ended. It lets the runs end, and then reads everything again with a new client. */
    public void finish() throws IOException, InterruptedException, ExecutionException {
        disperse();
        Set<String> labels = logbook.all(Observation.Offered.class).stream()
                .map(Observation.Offered::label)
                .collect(Collectors.toSet());
        try (Witness witness = connect(ClusterClient.USUAL_PATIENCE)) {
            long untilMs = logbook.nowMs() + TIME_TO_END.toMillis();
            while (logbook.nowMs() < untilMs
                    && runsOf(labels, witness).stream().anyMatch(run -> run.phase() == Phase.RUNNING)) {
                Thread.sleep(PAUSE.multipliedBy(5));
            }
            logbook.add(new Observation.Calm(logbook.nowMs()));
            for (RunStatus run : runsOf(labels, witness)) {
                Reply.Watched answer = witness.list(run.id());
                answer.results().forEach(result -> witness.fetch(run.id(), result));
                witness.fetchOutcome(answer.status());
            }
        } catch (ClusterException e) {
            logbook.breach(Promise.CARRIES_ON, "once all faults had ended: " + e.getMessage());
            logbook.add(new Observation.Calm(logbook.nowMs()));
        }
    }

    private static List<RunStatus> runsOf(Set<String> labels, Witness witness) {
        return witness.roll().runs().stream()
                .filter(run -> labels.contains(run.origin().name()))
                .toList();
    }

    private void repeat(RandomGenerator random, Errand errand) {
        clients.add(threads.submit(() -> {
            try (Witness witness = connect(PATIENCE)) {
                while (open) {
                    try {
                        errand.run(witness, random);
                    } catch (ClusterException silence) {
                        // Faults may delay any answer. What must hold is that one comes once they have ended.
                    }
                    Thread.sleep(PAUSE);
                }
            }
            return null;
        }));
    }

    private Witness connect(Duration patience) throws IOException {
        return new Witness(ClusterClient.connect(config, patience), logbook);
    }

    private void reread(Witness witness, RandomGenerator random) {
        List<Observation.Accepted> runs = logbook.all(Observation.Accepted.class);
        if (!runs.isEmpty()) {
            long run = runs.get(random.nextInt(runs.size())).run();
            witness.list(run).results().stream()
                    .filter(_ -> open && random.nextInt(10) == 0)
                    .forEach(result -> witness.fetch(run, result));
        }
    }

    /** The usual client talks only to the leader. One that has been deposed without knowing must be asked too. */
    private void askEveryVoter(Calls calls, Witness witness) {
        List<Observation.Accepted> runs = logbook.all(Observation.Accepted.class);
        if (runs.isEmpty()) {
            return;
        }
        long run = runs.getLast().run();
        long askedMs = logbook.nowMs();
        for (Address voter : everVoters) {
            var _ = calls.send(voter, new Request.Watch(run, 0, 0), PATIENCE).thenAccept(reply -> {
                if (reply instanceof Reply.Watched answer) {
                    witness.heard(askedMs, answer);
                } else if (reply instanceof Reply.Refused) {
                    witness.forgotten(run);
                }
            });
        }
    }
}
