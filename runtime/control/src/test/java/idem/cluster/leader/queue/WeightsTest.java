package idem.cluster.leader.queue;

import static idem.cluster.leader.queue.Claims.running;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.QueueTicket.Terms;
import java.util.Collection;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WeightsTest {
    @Test
    void submittersGetTheSameHoweverManyRunsTheyHave() {
        assertThat(weights(running(1), running(2), running(3).by("bob", 0))).containsExactly(512, 512, 1024);
    }

    @Test
    void eachPriorityGetsSixteenTimesTheNextButNoneGetsNothing() {
        assertThat(weights(
                        running(1).priority(50),
                        running(2),
                        running(3).priority(-1),
                        running(4).priority(-2)))
                .containsExactly(1024, 64, 4, 4);
    }

    @Test
    void trialsGetThreeQuartersUntilTheyAreOverdue() {
        assertThat(weights(running(1), running(2).on(Terms.TRIAL))).containsExactly(341, 1024);
        assertThat(weights(running(1), running(2).on(Terms.TRIAL).is(Claim.Sign.OVERDUE)))
                .containsExactly(1024, 1024);
    }

    private static Collection<Integer> weights(Claims... runs) {
        return new TreeMap<>(Weights.of(Stream.of(runs).map(Claims::build).toList())).values();
    }
}
