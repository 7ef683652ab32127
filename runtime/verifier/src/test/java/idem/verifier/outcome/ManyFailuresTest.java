package idem.verifier.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManyFailuresTest {
    private static final List<Failure> ALL = LongStream.range(0, 5_000)
            .mapToObj(id -> new Failure(id, "child", "check", "Bad: " + "x".repeat(1_000), ""))
            .toList();

    @Test
    void onlyTheFirstKeepTheirMessages() {
        List<Failure> kept = kept(ALL.stream());

        assertThat(kept).hasSameSizeAs(ALL).startsWith(ALL.getFirst());
        assertThat(kept)
                .filteredOn(failure -> !failure.exception().equals("Bad"))
                .hasSize(1_000);
    }

    @Test
    void theReportIsTheSameHoweverItIsPutTogether() {
        Stream<Failure> ofShards = LongStream.range(0, 3)
                .boxed()
                .flatMap(shard -> kept(ALL.stream().filter(failure -> failure.id() % 3 == shard)).stream());

        assertThat(kept(ofShards)).isEqualTo(kept(ALL.stream()));
    }

    private static List<Failure> kept(Stream<Failure> failures) {
        return new Outcome(List.of(), Children.NONE, Map.of(), failures.toList(), List.of()).failures();
    }
}
