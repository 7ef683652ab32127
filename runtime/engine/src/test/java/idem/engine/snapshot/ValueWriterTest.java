package idem.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ValueWriterTest {
    @Test
    void aBlockCanGrowPastOneGibibyte() {
        assertThat(ValueWriter.capacityFor(1L << 30)).isGreaterThan(1 << 30);
        assertThatThrownBy(() -> ValueWriter.capacityFor(1L << 31)).isInstanceOf(ImageException.class);
    }
}
