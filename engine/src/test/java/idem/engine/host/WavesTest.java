package idem.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.scheduling.ShardScheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class WavesTest {
    private final Waves waves = new Waves(1, () -> 0);

    @Test
    void noValueWaitsForAShardThatLeftWhileAnEarlierOneWasHeld() {
        ShardRunner leaver = newRunner();
        ShardRunner stayer = newRunner();
        ShardRunner newcomer = newRunner();
        deliver(leaver, stayer);
        deliver(leaver, stayer);
        leaver.dismiss();
        waves.quiet(leaver);
        waves.quiet(stayer);

        deliver(stayer, newcomer);
        assertThat(newcomer.hasMail()).isFalse();
        waves.quiet(stayer);
        assertThat(newcomer.hasMail()).isTrue();
    }

    private void deliver(ShardRunner... runners) {
        waves.deliver(null, List.of(runners), 0);
    }

    private static ShardRunner newRunner() {
        return new ShardRunner(2, null, new ShardScheduler(null, () -> 0), null);
    }
}
