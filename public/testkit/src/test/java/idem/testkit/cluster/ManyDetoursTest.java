package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import org.junit.jupiter.api.Test;

class ManyDetoursTest {
    @Test
    @OpenBug(name = "restless-placement-and-slow-detours", symptom = "the last answer did not come")
    void aNodeOfALargeClusterFindsAllItsBrokenPathsTogether() {
        assertThat(OldBugs.callsAcrossBrokenLinks(144, 30)).isEmpty();
    }
}
