package idem.cli.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class UpstreamTest {
    /** 0 is called by 1, which is called by the cycle of 2 and 3; 4 stands alone. */
    private final Upstream graph =
            new Upstream(List.of(new int[] {1}, new int[] {2}, new int[] {3}, new int[] {2}, new int[] {}));

    @Test
    void aDifferenceTravelsThroughObjectsThatShowNone() {
        assertThat(graph.sourcesAmong(List.of(0, 3))).containsExactly(3);
        assertThat(graph.sourcesAmong(List.of(3, 0))).containsExactly(3);
    }

    @Test
    void aCycleIsRepresentedByItsFirstSuspectAndUnrelatedSourcesAreAllKept() {
        assertThat(graph.sourcesAmong(List.of(0, 4, 3, 1, 2))).containsExactly(4, 3);
        assertThat(graph.sourcesAmong(List.of(2, 3, 4))).containsExactly(2, 4);
    }
}
