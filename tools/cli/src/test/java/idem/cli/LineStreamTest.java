package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineStreamTest {
    @Test
    void aLineThatCouldNotBeHandedOnIsNoPartOfTheNext() throws IOException {
        List<String> lines = new ArrayList<>();
        try (var stream = new LineStream(line -> {
            if (line.equals("answer")) {
                throw new OutOfMemoryError();
            }
            lines.add(line);
        })) {
            assertThatThrownBy(() -> stream.write("answer\n".getBytes(StandardCharsets.UTF_8)))
                    .isInstanceOf(OutOfMemoryError.class);
            stream.write("error\n".getBytes(StandardCharsets.UTF_8));
        }

        assertThat(lines).containsExactly("error");
    }
}
