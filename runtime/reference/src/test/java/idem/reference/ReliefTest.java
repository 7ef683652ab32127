package idem.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** When a run that is wanted only for some results is given up. Its seconds last a millisecond here. */
@Timeout(60)
class ReliefTest {
    private static final Duration FOR_EVER = Duration.ofDays(1);

    @Test
    void slowWorkOutlastsAnothersLackOfMemory() {
        List<RunAbortedException> warnings = new CopyOnWriteArrayList<>();
        var motion = new Motion(new Relief(1, FOR_EVER, true, warnings::add));
        assertThat(motion.goesOnDespite("hog", new OutOfMemoryError())).isTrue();
        motion.start(() -> {
            do {
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            } while (warnings.isEmpty() && !motion.isAborted());
            motion.pause();
        });

        motion.awaitStandstill(List.of());

        assertThat(motion.isAborted()).as("given up").isFalse();
        assertThat(warnings).singleElement().asString().contains("hog", "larger heap");
    }

    @Test
    void aRunWhoseHeapStaysFullIsGivenUp() {
        Consumer<RunAbortedException> withoutMemory = _ -> {
            throw new OutOfMemoryError();
        };
        var motion = new Motion(new Relief(1, FOR_EVER, false, withoutMemory));
        assertThat(motion.goesOnDespite("hog", new OutOfMemoryError())).isTrue();
        motion.resume(); // Stands for an endless object.

        motion.awaitStandstill(List.of());

        assertThat(motion.isAborted()).isTrue();
    }
}
