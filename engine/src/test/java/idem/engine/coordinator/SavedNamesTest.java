package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import idem.engine.protocol.Ordinal;
import idem.engine.run.SavedResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SavedNamesTest {
    private static final List<SavedResult> SAVED = Stream.of("day-1.csv", "day-1.txt", "total", "other", "day-2.csv")
            .map(name -> new SavedResult(name, new BlobRef("ab", 1, List.of(0))))
            .toList();

    @Test
    void aRepeatAndTheNextResultAreInOrder() {
        assertThat(offer("total", 1)).isEmpty();
        assertThat(offer("day-3.csv", 3)).isEmpty();
        assertThat(offer("day-4.csv", 4)).isEmpty();
    }

    @Test
    void aNewNameInThePlaceOfAnyThatIsSavedIsNot() {
        assertThat(offer("day-3.csv", 0)).contains("day-3.csv");
        assertThat(offer("day-3.csv", 2)).contains("day-3.csv");
    }

    private static Optional<String> offer(String name, int earlier) {
        var ordinal = new Ordinal(List.of("day-*.csv", "total", "*.csv"), earlier);
        return new SavedNames().usurper(Map.of(name, ordinal), SAVED);
    }
}
