package idem.verifier.graph;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.program.WiredPublisher;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublishersTest {
    @Test
    void twoPatternsConflictExactlyWhenSomeNameFitsBoth() {
        List<String> names = words(6);
        List<String> patterns = new ArrayList<>(words(3));
        words(2).forEach(prefix -> words(2).forEach(suffix -> patterns.add(prefix + "*" + suffix)));
        for (String first : patterns) {
            for (String second : patterns) {
                boolean shared = names.stream().anyMatch(name -> fits(first, name) && fits(second, name));
                assertThat(Publishers.conflicts(List.of(holder(first), holder(second))))
                        .as("%s against %s", first, second)
                        .hasSize(shared ? 1 : 0);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "*/a, b/*, could publish the same",
        "x/a*, x/*b, could publish the same",
        "out, out/*, the name of a folder",
        "*, out/a, the name of a folder",
        "year=1, year=*/a, the name of a folder",
        "a/*.csv, a/*/b, the name of a folder"
    })
    void noResultMayBeAnothersFileOrFolder(String first, String second, String problem) {
        assertThat(Publishers.conflicts(List.of(holder(first), holder(second))))
                .singleElement()
                .satisfies(refusal -> assertThat(refusal.problem()).contains(problem));
    }

    @Test
    void aStarStaysWithinItsFolder() {
        assertThat(Publishers.conflicts(
                        List.of(holder("*.csv"), holder("out/*.csv"), holder("out/x/*"), holder("out/y/*"))))
                .isEmpty();
        assertThat(List.of("a//b", "/a", "a/", "a/.b", "a/../b", "a/**")).noneMatch(WiredPublisher::isWellFormed);
    }

    @Test
    void onePublishersPatternsMayOverlap() {
        assertThat(Publishers.conflicts(List.of(holder("a*", "*b", "ab", "ab"))))
                .isEmpty();
    }

    @Test
    void oneConflictIsFoundAmongManyPublishers() {
        List<Node> nodes = new ArrayList<>(IntStream.range(0, 50_000)
                .mapToObj(i -> holder("cell" + i + "-*.csv"))
                .toList());
        nodes.add(holder("cell777-1.csv"));
        assertThat(Publishers.conflicts(nodes))
                .singleElement()
                .satisfies(refusal -> assertThat(refusal.problem()).contains("cell777-*.csv", "cell777-1.csv"));
    }

    private static boolean fits(String pattern, String name) {
        return name.matches(pattern.replace("*", ".*"));
    }

    private static Node holder(String... patterns) {
        return new Node(
                patterns[0], Runnable.class, "", null, "", new int[0], List.of(new WiredPublisher(List.of(patterns))));
    }

    /** Every word over a and b, up to a length. */
    private static List<String> words(int maxLength) {
        List<String> words = new ArrayList<>(List.of(""));
        for (int i = 0; words.get(i).length() < maxLength; i++) {
            words.addAll(List.of(words.get(i) + "a", words.get(i) + "b"));
        }
        return words;
    }
}
