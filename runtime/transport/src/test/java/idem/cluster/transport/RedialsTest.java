package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RedialsTest {
    private static final Route ROUTE = new Route(Address.loopback(1), Lane.CONTROL);
    private static final long MS = 1_000_000;

    private final Redials redials = new Redials();
    private long nowNs;

    @Test
    void aPeerThatDropsEachCallIsDialledEverMoreSlowlyUntilItIsReached() {
        assertThat(waitsMs(6, false, 0)).containsExactly(0L, 100L, 200L, 400L, 800L, 800L);

        redials.reached(ROUTE);

        assertThat(waitsMs(2, false, 0)).containsExactly(0L, 100L);
    }

    @Test
    void refusalsAndTimeoutsAddNoWait() {
        assertThat(waitsMs(5, true, 0)).containsExactly(0L, 100L, 100L, 100L, 100L);
        assertThat(waitsMs(5, false, 2_500)).containsOnly(100L);
    }

    private List<Long> waitsMs(int dials, boolean areRefused, long failAfterMs) {
        List<Long> waits = new ArrayList<>();
        for (int dial = 0; dial < dials; dial++) {
            long waitNs = redials.begin(ROUTE, nowNs).orElse(0);
            waits.add(waitNs / MS);
            nowNs += waitNs + failAfterMs * MS;
            redials.failed(ROUTE, areRefused, nowNs);
        }
        return waits;
    }
}
