package idem.verifier.code;

import static org.assertj.core.api.Assertions.assertThat;

import idem.corpus.Scenario;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import org.junit.jupiter.api.Test;

class ConstantNumbersTest {
    public static final class Zoned extends Scenario {
        static final ZonedDateTime START = ZonedDateTime.of(2090, 1, 1, 0, 0, 0, 0, ZoneId.of("Europe/Oslo"));
        static final DateTimeFormatter MONTH = DateTimeFormatter.ofPattern("MMMM");

        @Override
        public Object compute() {
            return MONTH.format(START);
        }
    }

    @Test
    void doNotDependOnWhatTheJdkHasCached() {
        int before = constants();
        assertThat(Zoned.START.plusYears(-9).format(Zoned.MONTH)).isNotEmpty();
        assertThat(constants()).isEqualTo(before);
    }

    private static int constants() {
        return Verifier.check(ProgramSource.ofClass(Zoned.class), MemoryInput.EMPTY)
                .statics()
                .size();
    }
}
