package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.shard.Tuning;
import idem.examples.stencil.Stencil;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What is run inside a {@link PatchedIdem}. */
public final class Trials {
    private static final int BATCH = 10;
    private static final int MOST_SCHEDULES = 400;

    private Trials() {}

    /**
     * Runs random schedules of an example until {@code promise} is broken in the words of the regular expression
     * {@code symptom}, and returns that breach, if it is. A bug has several symptoms, and which comes first is chance.
     */
    public static Optional<String> search(String example, String promise, String symptom) {
        Subject subject = Workload.example(example).subject();
        return IntStream.range(0, MOST_SCHEDULES / BATCH)
                .mapToObj(batch -> Campaign.run(subject, (long) batch * BATCH, BATCH, 4))
                .flatMap(campaign -> campaign.failures().stream())
                .flatMap(verdict -> verdict.violations().stream())
                .filter(violation -> violation.promise().name().equals(promise))
                .map(Violation::detail)
                .filter(Pattern.compile(symptom).asPredicate())
                .findFirst();
    }

    /** Saves a result on two voters of three, wipes one of those, and keeps the other down for a while. */
    public static List<String> wipeAVoter() {
        var script = new Script(Workload.sized(Stencil.class, "width=3", "height=3", "steps=2000"), 3, 3);
        Cluster cluster = script.cluster;
        script.runUntilSaved(1);
        List<Machine> machines = new ArrayList<>(cluster.machines);
        Machine wiped = cluster.log.leader().node.machine;
        machines.remove(wiped);
        Machine behind = machines.get(0);
        Machine current = machines.get(1);

        cluster.crash(behind);
        script.runUntilSaved(script.state().results().size() + 2);
        cluster.crash(current);
        cluster.crash(wiped);
        cluster.spoilDisk(wiped, true);
        cluster.boot(wiped);
        cluster.boot(behind);
        cluster.timeline.after(20 * SECOND, () -> cluster.boot(current));
        return describe(script.finish());
    }

    /** Kills a sender's node, and from then on has {@link Hooks#skewed} change the numbers that are sent. */
    public static List<String> replayAnotherWay() {
        var script = new Script(Workload.sized(Relayed.class), 3, 2);
        script.runUntilSaved(3);
        assertThat(script.machineOf("source")).isNotSameAs(script.machineOf("sink"));
        script.cluster.crash(script.machineOf("source"));
        Hooks.skew = 1;
        return describe(script.finish());
    }

    /** Runs a schedule in which one method takes long, and says how it went and for how many whole minutes. */
    public static String runTheSlowestMethod() {
        Verdict verdict = Simulation.run(Workload.example("fanout").subject(), LongMethodTest.SLOWEST_SEED);
        return describe(verdict) + " after " + verdict.coverage().of("virtual seconds") / 60 + " minutes";
    }

    /** Runs {@code fanout} with the tuning and the delays at the slow end of all that a schedule can draw. */
    public static List<String> loopAtTheSlowestPace() {
        var settings = new HostSettings(
                1, 1 << 30, new Tuning(0, 8, 1 << 20, false).withBriefTurnNs(Script.WITH_SHORTCUTS.briefTurnNs()));
        var slowest = new Conditions(3, 12, settings, 10 * MS, 400 * MS, 100 * MS, 100 * MS, SECOND, 0, 0);
        return describe(new Script(Workload.example("fanout"), slowest).finish());
    }

    /** Runs random schedules of some tangles, and returns how often each place called {@link Hooks#reach}. */
    public static Map<String, Long> reach() {
        for (long tangle : new long[] {5, 12}) {
            assertThat(Campaign.run(Workload.tangle(tangle).subject(), 0, 20, 4).failures())
                    .isEmpty();
        }
        return Hooks.REACHED.counts();
    }

    private static List<String> describe(Verdict verdict) {
        return verdict.violations().stream().map(Violation::toString).toList();
    }

    /** A source of numbers, and a sink that publishes their running sum. */
    public static final class Relayed implements Program {
        public interface Step {
            void take(long value);
        }

        @Override
        public void wire(Wiring wiring) {
            Step sink = wiring.create("sink", Step.class, new Sink(wiring.publisher("sum-*")));
            wiring.create("source", Step.class, new Source(sink)).take(1_000_000);
        }

        private record Source(Step sink) implements Step {
            @Override
            public void take(long count) {
                for (long value = 0; value < count; value++) {
                    sink.take(value);
                }
            }
        }

        private static final class Sink implements Step {
            private final Publisher results;
            private long taken;
            private long sum;

            Sink(Publisher results) {
                this.results = results;
            }

            @Override
            public void take(long value) {
                sum += value;
                if (++taken % 10_000 == 0) {
                    results.publish("sum-" + taken, Long.toString(sum));
                }
            }
        }
    }
}
