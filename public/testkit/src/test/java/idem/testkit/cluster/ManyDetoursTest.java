package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import org.junit.jupiter.api.Test;

class ManyDetoursTest {
    /** It has more peers than a sweep probes at once. */
    @Test
    void aNodeOfALargeClusterFindsAllItsBrokenPathsTogether() {
        assertThat(OldBugs.callsAcrossBrokenLinks(100, 30)).isEmpty();
    }

    @Test
    @OpenBug(name = "restless-placement-and-slow-detours", symptom = "the last answer did not come", sometimes = true)
    void soDoesOneOfALargerCluster() {
        assertThat(OldBugs.callsAcrossBrokenLinks(144, 30)).isEmpty();
    }
}
