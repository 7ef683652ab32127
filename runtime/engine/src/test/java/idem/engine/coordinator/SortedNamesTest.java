package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SortedNamesTest {
    @Test
    void itFindsWhatASearchOfAllNamesFinds() {
        List<String> all = new ArrayList<>(
                IntStream.range(0, 10_000).mapToObj(at -> at % 7 + "/" + at).toList());
        Collections.shuffle(all, new Random(1));
        var names = new SortedNames();
        all.forEach(names::add);

        assertThat(names.size()).isEqualTo(all.size());
        for (String prefix : List.of("", "!", "0/", "3/99", "6/6", "6/9995", "7")) {
            assertThat(names.startingWith(prefix).sorted())
                    .isEqualTo(all.stream()
                            .filter(name -> name.startsWith(prefix))
                            .sorted()
                            .toList());
        }
    }
}
