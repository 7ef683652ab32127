package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class CampaignTest {
    @Test
    void theSeedsGoOnPastTheLargest() {
        Set<Long> tried = ConcurrentHashMap.newKeySet();

        var _ = Campaign.run(
                seed -> {
                    tried.add(seed);
                    return new Verdict(seed, List.of(), new Coverage(), 0);
                },
                Long.MAX_VALUE,
                2,
                1);

        assertThat(tried).containsExactlyInAnyOrder(Long.MAX_VALUE, Long.MIN_VALUE);
    }
}
