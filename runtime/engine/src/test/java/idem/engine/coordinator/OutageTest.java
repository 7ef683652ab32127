package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.Course;
import idem.engine.run.Holdup;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageTest {
    private static final long SECOND = 1_000_000_000;

    private final Outage outage = new Outage();
    private long nowNs;

    @Test
    void aRunInItsFifthHourWaitsForAsLongAgain() {
        Course course = after(5 * 3600);
        hearFor(5 * 3600 - 10);
        assertThat(outage.favoursStartingAfresh(course)).isFalse();
        hearFor(20);
        assertThat(outage.favoursStartingAfresh(course)).isTrue();
    }

    @Test
    void aPauseOfTheLeaderDoesNotCountAsWaiting() {
        hearFor(10);
        nowNs += 3600 * SECOND;
        hearFor(10);
        assertThat(outage.favoursStartingAfresh(after(1))).isFalse();
    }

    private void hearFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            nowNs += SECOND;
            outage.hear(Holdup.Lack.CHECKPOINT, List.of(1), nowNs);
        }
    }

    private static Course after(long seconds) {
        return new Course(9, 8, 0, false, 0, 0, 1000 * seconds, List.of());
    }
}
