package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Sizes;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Chains of children, in which each keeps the next. */
class LineagesTest {
    @Test
    void aChainTakesMemoryInProportionToItsLength() {
        assertThat(bytesOfChain(4000)).as("bytes for four times the links").isLessThan(5 * bytesOfChain(1000));
    }

    @Test
    void aDeepChildHasTheNameThatTheReferenceGivesIt() {
        var script = new Script(Workload.sized(Descent.class, "depth=600"), 3, 3);

        assertThat(script.finish().violations()).isEmpty();
    }

    @Test
    void chainsThatAreLetGoServeEachRequestOnceUnderAnySchedule() {
        Campaign campaign = Campaign.run(
                Workload.sized(Lineages.class).subject(),
                Integer.getInteger("idem.skip", 0),
                Integer.getInteger("idem.schedules", 40),
                Math.min(6, Runtime.getRuntime().availableProcessors()));

        assertThat(campaign.failures())
                .withFailMessage(() -> campaign.describeFailure(seed -> "-Didem.schedules=1 -Didem.skip=" + seed))
                .isEmpty();
    }

    private static long bytesOfChain(int depth) {
        var script = new Script(Workload.sized(Descent.class, "depth=" + depth), 1, 1);
        script.runUntilSaved(1);
        return Footprint.bytesOnFullestNode(script.cluster);
    }

    /** Keeps one chain to the end, and publishes the name of its last link. */
    public static final class Descent implements Program {
        public interface Link {
            Future<String> descend(int depth);
        }

        public interface Root {
            void start(int depth);
        }

        @Override
        public void wire(Wiring wiring) {
            wiring.create("root", Root.class, new Rooted(wiring.publisher("name")))
                    .start(new Sizes(wiring.input(), "depth").get("depth", 1, 1));
        }

        private static final class Rooted implements Root {
            private final Publisher results;
            private @Nullable Link first;

            Rooted(Publisher results) {
                this.results = results;
            }

            @Override
            public void start(int depth) {
                first = Idem.spawn(Link.class, _ -> new Linked(), 0);
                results.publish("name", first.descend(depth).get());
            }
        }

        private static final class Linked implements Link {
            private @Nullable Link next;

            @Override
            public Future<String> descend(int depth) {
                next = Idem.spawn(Link.class, _ -> new Linked(), 0);
                return depth == 0 ? Future.of(next.toString()) : next.descend(depth - 1);
            }
        }
    }
}
