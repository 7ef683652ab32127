package idem.testkit.simulation;

import static idem.testkit.simulation.Patch.field;
import static idem.testkit.simulation.Patch.hook;
import static idem.testkit.simulation.Patch.load;
import static idem.testkit.simulation.Timeline.MS;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.shard.Tuning;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;

/** A receiver's checkpoint leaves out what was sent after its sender's, and no fault loses that. */
public class StaggeredCheckpointsTest {
    private static final String IN_LINK = "idem/engine/links/InLink";
    private static final String REWOUND = "queues restored without their ends";
    private static final String MISSING = "some of its messages are missing";
    private static final Patch PROBE =
            Patch.prologue("idem/engine/channels/Inbox", "rewind", new LdcInsnNode(REWOUND), hook("reach"));

    @Test
    void aReceiverThatWaitsStoresFarLess() throws Exception {
        Patch neverWaits =
                Patch.result("idem/engine/shard/CheckpointDelay", "isWaitingIn", new InsnNode(Opcodes.ICONST_0));
        long atOnce = PatchedIdem.run(List.of(neverWaits), StaggeredCheckpointsTest.class, "bytesStored");

        assertThat(bytesStored()).isLessThan(atOnce / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sink", "sink,quick", "quick,pause,sink", "sink,commit,sink"})
    void whatWasLeftOutComesAgain(String faults) throws Exception {
        assertThat(breachesWith(PROBE, "restartInTurn", faults)).isEmpty();
    }

    @Test
    void itDoesUnderAnySchedule() throws Exception {
        assertThat(breachesWith(PROBE, "campaign")).isEmpty();
    }

    @Test
    void aRestoredLinkThatSkipsWhatWasLeftOutIsCaught() throws Exception {
        Patch coversAll = Patch.result(IN_LINK, "covered", load(0), field(IN_LINK, "taken", "J"));
        assertThat(breachesWith(coversAll, "campaign")).anyMatch(breach -> breach.contains(MISSING));
    }

    public static long bytesStored() {
        Script script = script();
        script.runUntil(() -> script.state().committedEpoch() >= 2);
        return script.count("checkpoint_image_bytes") + script.count("checkpoint_batch_bytes");
    }

    /** After a commit, restarts the machine of each object that is named, or lets time pass. */
    public static List<String> restartInTurn(String faults) {
        Script script = script();
        script.runUntil(() -> script.state().committedEpoch() > 0);
        assertThat(script.machineOf("quick")).isNotSameAs(script.machineOf("sink"));
        for (String fault : faults.split(",", -1)) {
            long committed = script.state().committedEpoch();
            long startNs = script.cluster.timeline.nowNs();
            switch (fault) {
                case "commit" -> script.runUntil(() -> script.state().committedEpoch() > committed);
                case "pause" -> script.runUntil(() -> script.cluster.timeline.nowNs() > startNs + 300 * MS);
                default -> script.restart(script.machineOf(fault));
            }
        }
        return breaches(List.of(script.finish()), 1);
    }

    public static List<String> campaign() {
        int schedules = Integer.getInteger("idem.schedules", 100);
        Subject subject =
                Workload.sized(Uneven.class, "rounds=150", "requests=40").subject();
        return breaches(
                Campaign.run(subject, Integer.getInteger("idem.skip", 0), schedules, 4)
                        .failures(),
                schedules / 10);
    }

    private static List<String> breaches(List<Verdict> verdicts, int leastRewound) {
        List<String> breaches = new ArrayList<>();
        verdicts.forEach(verdict ->
                verdict.violations().forEach(breach -> breaches.add("seed " + verdict.seed() + ": " + breach)));
        if (Hooks.REACHED.of(REWOUND) < leastRewound) {
            breaches.add("only " + Hooks.REACHED.of(REWOUND) + " " + REWOUND);
        }
        return breaches;
    }

    private static List<String> breachesWith(Patch patch, String trial, Object... arguments) throws Exception {
        return PatchedIdem.run(List.of(patch), StaggeredCheckpointsTest.class, trial, arguments);
    }

    private static Script script() {
        return new Script(
                Workload.sized(Uneven.class, "rounds=1200", "requests=1000"),
                new Conditions(
                        5,
                        5,
                        new HostSettings(1, 1 << 30, new Tuning(MS, 64, 1 << 18, false)),
                        MS / 100,
                        MS,
                        MS,
                        MS,
                        Timeline.SECOND,
                        0,
                        0));
    }

    /** A sink merges a quick source with a slow one, so the first always has a queue. Its requests carry futures. */
    public static final class Uneven implements Program {
        public interface Rates {
            Future<Long> of(int round);
        }

        public interface Sink extends Merged {
            void add(int key, long amount, Future<Long> rate);

            void report(int key);
        }

        @Override
        public void wire(Wiring wiring) {
            var sizes = new Sizes(wiring.input(), "rounds", "requests");
            int rounds = sizes.get("rounds", 1, 1);
            int requests = sizes.get("requests", 1, 1);
            Rates rates = wiring.create("rates", Rates.class, round -> Future.of(Scramble.mix(round)));
            Sink sink = wiring.create("sink", Sink.class, new Summing(wiring.publisher("sum")));
            wiring.create("quick", Floods.Source.class, () -> {
                        for (int round = 0; round < rounds; round++) {
                            Future<Long> rate = rates.of(round);
                            for (int key = round * requests; key < (round + 1) * requests; key++) {
                                sink.add(key, Scramble.mix(key), rate);
                            }
                            var _ = rate.get();
                        }
                        sink.report(rounds * requests);
                    })
                    .start();
            wiring.create(
                            "slow",
                            Floods.Source.class,
                            new Slow(
                                    sink,
                                    wiring.create("clock", Rates.class, round -> Future.of(0L)),
                                    rounds,
                                    requests))
                    .start();
        }

        private record Slow(Sink sink, Rates clock, int rounds, int requests) implements Floods.Source {
            @Override
            public void start() {
                for (int round = 0; round < rounds; round++) {
                    sink.mark((long) round * requests
                            + clock.of(round).get()
                            + clock.of(round).get());
                }
                sink.close();
            }
        }

        private static final class Summing implements Sink {
            private final Publisher results;
            private long sum;

            Summing(Publisher results) {
                this.results = results;
            }

            @Override
            public void add(int key, long amount, Future<Long> rate) {
                sum = 31 * sum + amount * rate.get();
            }

            @Override
            public void report(int key) {
                results.publish("sum", Long.toString(sum));
            }
        }
    }
}
