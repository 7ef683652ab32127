package idem.verifier.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class TextsTest {
    @Test
    void arraysThatHoldEachOtherAreShownAsTheJdkShowsThem() {
        Object[] outer = {1, null, null, null};
        Object[] inner = {outer, new int[] {2}};
        outer[1] = inner;
        outer[2] = inner;
        outer[3] = outer;

        assertThat(Texts.deep(outer)).isEqualTo(Arrays.deepToString(outer));
    }
}
