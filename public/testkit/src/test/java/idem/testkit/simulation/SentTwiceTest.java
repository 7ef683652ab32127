package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Idem;
import idem.bugs.OpenBug;
import idem.corpus.Scenario;
import idem.reference.Rehearsal;
import org.junit.jupiter.api.Test;

class SentTwiceTest {
    public static final class OneLimitForTwoLayers extends Scenario {
        static long[][] layers() {
            long[] limit = {100};
            return new long[][] {limit, limit};
        }

        static long leftForTheSecond(long[][] layers) {
            layers[0][0] -= 80;
            return layers[1][0];
        }

        @Override
        public Object compute() {
            return Idem.task(OneLimitForTwoLayers::leftForTheSecond, layers()).get();
        }
    }

    @Test
    @OpenBug(name = "sent-values-differ-from-java", symptom = "what the receiver computes")
    void anArrayThatIsTwiceInAValueArrivesAsOne() {
        assertThat(Rehearsal.of(OneLimitForTwoLayers.class)
                        .text(Scenario.RESULT)
                        .strip())
                .as("what the receiver computes")
                .isEqualTo("" + OneLimitForTwoLayers.leftForTheSecond(OneLimitForTwoLayers.layers()));
    }
}
