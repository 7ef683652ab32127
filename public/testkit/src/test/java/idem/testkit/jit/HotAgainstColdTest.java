package idem.testkit.jit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HotAgainstColdTest {
    @Test
    void generatedMethodsGiveTheSameAnswersOnceTheyAreRewrittenAndHot(@TempDir Path folder) throws Exception {
        assertThat(HotAgainstCold.differences(Execution.REWRITTEN, 0, HotAgainstCold.METHODS_PER_BATCH, folder))
                .isEmpty();
    }
}
