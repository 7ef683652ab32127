package idem.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeJvmTest {
    @Test
    void aOneCoreMachineTouchesItsHeapBeforehandButALocalNodeStaysSmall() {
        assertThat(NodeJvm.options(2800, 1, true, List.of())).contains("-Xms1792m", "-XX:+AlwaysPreTouch");
        assertThat(NodeJvm.options(1200, 1, true, List.of())).contains("-Xms800m");
        assertThat(NodeJvm.options(2800, 1, false, List.of())).contains("-Xms320m");
    }

    @Test
    void aNodeOfManyCoresKeepsTheUsualThresholdsForCompiling() {
        assertThat(NodeJvm.options(4096, 8, true, List.of())).contains("-XX:Tier4InvocationThreshold=50000");
        assertThat(NodeJvm.options(4096, 32, true, List.of()))
                .noneMatch(option -> option.contains("Tier4InvocationThreshold"));
    }

    @Test
    void onlyALocalNodeWithALargeHeapLetsItsYoungGenerationGrow() {
        assertThat(NodeJvm.options(16_384, 8, false, List.of()))
                .contains("-XX:NewSize=512m", "-XX:MaxNewSize=3276m")
                .doesNotContain("-XX:-UseAdaptiveSizePolicy");
        assertThat(NodeJvm.options(16_384, 8, true, List.of()))
                .contains("-XX:NewSize=3276m", "-XX:-UseAdaptiveSizePolicy");
        assertThat(NodeJvm.options(1280, 4, false, List.of()))
                .contains("-XX:NewSize=256m", "-XX:-UseAdaptiveSizePolicy");
    }

    @Test
    void aMachineOfSeveralCoresTouchesItsFirstHeapBeforehand() {
        assertThat(NodeJvm.options(22_000, 8, true, List.of())).contains("-Xms14336m", "-XX:+AlwaysPreTouch");
        assertThat(NodeJvm.options(22_000, 8, false, List.of())).doesNotContain("-XX:+AlwaysPreTouch");
    }
}
