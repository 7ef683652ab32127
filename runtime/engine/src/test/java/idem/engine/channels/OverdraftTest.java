package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverdraftTest {
    private final Overdraft overdraft = new Overdraft();

    @BeforeEach
    void stall() {
        overdraft.draw(1000);
        overdraft.widenIfSpent(10, Long.MAX_VALUE);
    }

    @Test
    void aStallLeavesOneThatIsNotSpentAsItIs() {
        overdraft.widenIfSpent(10, Long.MAX_VALUE);
        assertThat(overdraft.leftWords()).isEqualTo(1000);
    }

    @Test
    void whatOneChannelGivesBackWakesASenderThatWaitsOnAnother() {
        var woken = new AtomicBoolean();
        overdraft.whenRaised(() -> woken.set(true));
        overdraft.draw(-1);
        assertThat(woken).isTrue();
    }

    @Test
    void itLapsesOnlyWhenUnusedAndOneStallBringsItBack() {
        IntStream.range(0, 20).forEach(_ -> overdraft.commit());
        overdraft.draw(-1000);
        assertThat(overdraft.leftWords()).isEqualTo(2000);

        IntStream.range(0, 20).forEach(_ -> overdraft.commit());
        assertThat(overdraft.leftWords()).isZero();

        overdraft.draw(1);
        overdraft.widenIfSpent(10, Long.MAX_VALUE);
        assertThat(overdraft.leftWords()).isEqualTo(1999);
    }
}
