package idem.workloads;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainLoopTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesTheSpecifiedHashForGeneratedInput(boolean parallel, @TempDir Path input) throws IOException {
        Generator.write(Size.SMALL, 1, input);
        PlainLoop.Answer answer = PlainLoop.run(input, parallel);
        assertThat(new Expected(answer.requests(), answer.results().size(), Expected.sha256Of(answer.results())))
                .isEqualTo(Expected.forSeedOne(Size.SMALL));
    }
}
