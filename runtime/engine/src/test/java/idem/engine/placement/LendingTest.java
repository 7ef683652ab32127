package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.placement.Lending.Share;
import idem.engine.ports.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LendingTest {
    private static final long SECOND = 1_000_000_000;
    private static final List<Member> MEMBERS = ModelRun.members(4);

    private final Lending lending = new Lending(0);

    private void hear(double... seconds) {
        for (int node = 0; node < seconds.length; node++) {
            lending.hear(node, (long) (seconds[node] * SECOND), 0, List.of());
        }
    }

    @Test
    void smallDifferencesAreLeftAlone() {
        hear(4, 5, 5, 6);
        assertThat(lending.plan(MEMBERS, 0)).isEmpty();
    }

    @Test
    void theNodeFurthestBehindLendsARoundsWorkToEachThatIsAhead() {
        hear(1, 0, 3, 8);
        assertThat(lending.plan(MEMBERS, 0)).isEqualTo(Map.of(3, List.of(new Share(1, SECOND), new Share(0, SECOND))));
    }

    @Test
    void whatWasLentIsNotLentAgainWhileReportsAreLate() {
        hear(0, 2, 2, 4);
        assertThat(lending.plan(MEMBERS, 0)).containsOnlyKeys(3);
        assertThat(lending.plan(MEMBERS, SECOND)).containsOnlyKeys(3);
        assertThat(lending.plan(MEMBERS, 2 * SECOND)).isEmpty();
    }

    @Test
    void aNodeWhoseObjectsKeepItBusyLendsItsTasks() {
        hear(2, 2, 2, 2);
        lending.hear(2, 2 * SECOND, 0, List.of(new ShardLoad(0, SECOND, SECOND * 3 / 4, 0, 1, 0, Traffic.NONE)));
        assertThat(lending.plan(MEMBERS, 0)).containsOnlyKeys(2);
    }

    @Test
    void borrowedTasksAreNotLentOn() {
        hear(0, 0, 0, 0);
        lending.hear(3, 0, 8 * SECOND, List.of());
        assertThat(lending.plan(MEMBERS, 0)).isEmpty();
    }
}
