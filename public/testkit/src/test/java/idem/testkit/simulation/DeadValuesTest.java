package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Large values that a program has dropped, and that small ones keep on a node. */
class DeadValuesTest {
    private static final String FULLEST = "bytes on the fullest node";

    /** The pages take 32 MiB in all, and the program can reach a fortieth of them. */
    @Test
    void aHistoryWithSmallLinksInOneHomeIsForgotten() {
        assertThat(peakBytes(Workload.sized(Margins.class, "clerks=1"), MS / 10))
                .as(FULLEST)
                .isLessThan(12 << 20);
    }

    @Test
    void soIsOneWhoseSmallLinksJoinTwoHomes() {
        assertThat(peakBytes(Workload.sized(Margins.class, "clerks=2"), MS / 10))
                .as(FULLEST)
                .isLessThan(12 << 20);
    }

    /** The crops take 25 MiB in all, and the program can reach a tenth of them. */
    @Test
    void resultsOfTasksThatACheckpointHasSealedAreForgotten() {
        assertThat(peakBytes(Workload.sized(Gleanings.class, "keeps=0"), 10 * MS))
                .as(FULLEST)
                .isLessThan(12 << 20);
    }

    @Test
    void soAreThoseBesideSmallOnesThatAreKept() {
        assertThat(peakBytes(Workload.sized(Gleanings.class, "keeps=1"), 10 * MS))
                .as(FULLEST)
                .isLessThan(12 << 20);
    }

    /** Weighs the node after each commit. */
    private static long peakBytes(Workload workload, long stepNs) {
        var script = new Script(
                workload,
                new Conditions(1, 3, new HostSettings(1, 4 << 20, Script.TUNING), stepNs, MS, MS, MS, SECOND, 0, 0));
        long peakBytes = 0;
        while (script.state().results().isEmpty()) {
            long epoch = script.state().committedEpoch();
            script.runUntil(() -> script.state().committedEpoch() > epoch
                    || !script.state().results().isEmpty());
            peakBytes = Math.max(peakBytes, Footprint.bytesOnFullestNode(script.cluster));
        }
        assertThat(script.finish().violations()).isEmpty();
        return peakBytes;
    }

    /** Clerks take turns to add a page of 32 KiB and three small notes to a history, which they drop after every 25 turns. */
    public static final class Margins implements Program {
        public record Page(long[] text, Future<Page> previous) {}

        public interface Press {
            Future<Page> print(int length, Future<Page> previous);
        }

        public interface Clerk {
            void carryOn(int turn, Future<Page> last);
        }

        @Override
        public void wire(Wiring wiring) {
            Clerk[] clerks = new Clerk[new Sizes(wiring.input(), "clerks").get("clerks", 1, 1)];
            for (int id = 0; id < clerks.length; id++) {
                clerks[id] = wiring.declare("clerk-" + id, Clerk.class);
            }
            for (int id = 0; id < clerks.length; id++) {
                Press press = wiring.create(
                        "press-" + id,
                        Press.class,
                        (length, previous) -> Future.of(new Page(new long[length], previous)));
                Clerk next = clerks[(id + 1) % clerks.length];
                String name = "done-" + id;
                Publisher results = wiring.publisher(name);
                wiring.define(clerks[id], (turn, last) -> {
                    Future<Page> page = press.print(4096, turn % 25 == 0 ? null : last);
                    for (int note = 0; note < 3; note++) {
                        page = press.print(100, page);
                    }
                    var _ = page.get();
                    if (turn < 1000) {
                        next.carryOn(turn + 1, page);
                    } else {
                        results.publish(name, "");
                    }
                });
            }
            clerks[0].carryOn(0, null);
        }
    }

    /** In each season, tasks give ten samples and ten crops of 256 KiB. The crops are held for a while, and the samples maybe for good. */
    public static final class Gleanings implements Program {
        public interface Clock {
            Future<Integer> tick();
        }

        @Override
        public void wire(Wiring wiring) {
            boolean keeps = new Sizes(wiring.input(), "keeps").get("keeps", 0, 0) > 0;
            Publisher results = wiring.publisher("kept");
            Clock clock = wiring.create("clock", Clock.class, () -> Future.of(0));
            wiring.create("farmer", Floods.Source.class, () -> {
                        List<Future<long[]>> kept = new ArrayList<>();
                        for (int season = 0; season < 10; season++) {
                            List<Future<long[]>> samples = farm(clock);
                            if (keeps) {
                                kept.addAll(samples);
                            }
                        }
                        results.publish("kept", Integer.toString(kept.size()));
                    })
                    .start();
        }

        private static List<Future<long[]>> farm(Clock clock) {
            List<Future<long[]>> samples = new ArrayList<>();
            List<Future<long[]>> crops = new ArrayList<>();
            for (int field = 0; field < 10; field++) {
                samples.add(Idem.task(Gleanings::grow, 1));
                var _ = samples.getLast().get();
                crops.add(Idem.task(Gleanings::grow, 32 << 10));
                var _ = crops.getLast().get();
            }
            for (int day = 0; day < 100; day++) {
                var _ = clock.tick().get();
            }
            crops.clear();
            return samples;
        }

        private static long[] grow(Integer length) {
            return new long[length];
        }
    }
}
