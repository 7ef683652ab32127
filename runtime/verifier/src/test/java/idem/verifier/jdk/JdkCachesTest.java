package idem.verifier.jdk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** An entry that changes after it is cached can show one object what another has done, or be seen half written. */
class JdkCachesTest {
    @Test
    void everyWriteToACachedEntryHasAVerdict() {
        Jdk jdk = new Jdk();

        Set<String> writers = CachedEntries.writersAmong(Search.reached(jdk), jdk).stream()
                .map(Hazard::nameOf)
                .collect(Collectors.toSet());

        assertThat(writers)
                .contains("java/text/DecimalFormatSymbols.initializeCurrency")
                .containsExactlyInAnyOrderElementsOf(new Verdicts().writersOfCaches);
    }
}
