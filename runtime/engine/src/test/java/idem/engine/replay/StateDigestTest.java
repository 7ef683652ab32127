package idem.engine.replay;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.spi.Activity;
import idem.api.spi.TaskActivity;
import idem.verifier.heap.StaticObjects;
import idem.verifier.program.WiringFuture;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StateDigestTest {
    @AfterEach
    void leave() {
        Activity.enter(null);
    }

    @Test
    void aDigestIsNoLookOfTheObjectsAtIds() {
        StaticObjects none = StaticObjects.of(new TreeMap<>(), getClass().getClassLoader());
        var future = new WiringFuture<>(1);
        var looks = new AtomicInteger();
        Activity.enter(new TaskActivity() {
            @Override
            protected void sawId() {
                looks.incrementAndGet();
            }
        });

        assertThat(StateDigest.of(none, new Object[] {future})).isPresent();
        assertThat(looks).hasValue(0);

        assertThat(future.toString()).isNotEmpty();
        assertThat(looks).hasValue(1);
    }
}
