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

    @Test
    void patternsNeedComeOnlyOnce() {
        var names = new SavedNames();
        var ordinal = new Ordinal(0, 0, List.of("day-*"));
        Map<String, Ordinal> bare = Map.of("day-3.csv", ordinal.withoutPatterns());

        assertThat(names.learn(bare)).isFalse();
        assertThat(names.learn(Map.of("day-1.csv", ordinal))).isTrue();
        assertThat(names.learn(bare)).isTrue();
        assertThat(names.usurper(bare, SAVED)).contains("day-3.csv");
    }

    private static Optional<String> offer(String name, int earlier) {
        var names = new SavedNames();
        var offered = Map.of(name, new Ordinal(0, earlier, List.of("day-*.csv", "total", "*.csv")));
        assertThat(names.learn(offered)).isTrue();
        return names.usurper(offered, SAVED);
    }
}
