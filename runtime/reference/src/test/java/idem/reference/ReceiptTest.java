package idem.reference;

import static org.assertj.core.api.Assertions.assertThat;

import idem.reference.Reference.Served;
import idem.samples.Copies;
import idem.samples.Turns;
import idem.verifier.outcome.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ReceiptTest {
    private static long fold(long... longs) {
        return Arrays.stream(longs).reduce(0, (h, x) -> Long.rotateLeft((h ^ x) * 0x9E3779B97F4A7C15L, 29) + 1);
    }

    @Test
    void aChangedServingOrderChangesTheReceiptEvenIfNoResultChanges() {
        Ran leftFirst = Ran.of(Turns.class, "first,0");
        Ran rightFirst = Ran.of(Turns.class, "first,1");
        assertThat(rightFirst.results()).isEqualTo(leftFirst.results()).containsKey("sum");
        assertThat(rightFirst.outcome().receipt())
                .isNotEqualTo(leftFirst.outcome().receipt());
    }

    @Test
    void aHistoryIsHashedAsDocumented() {
        List<Served> trace = new ArrayList<>();
        History adder = Ran.of(
                        Ran.reference(Turns.class, Ran.settings("first,1")).tracing(2, trace::add))
                .outcome()
                .histories()
                .get(2);

        long afterFirst = fold(65_536, 4);
        // The reply is Future.of(Integer): tags 19 and 5, then the number.
        long afterSecond = fold(65_536, 4, -2, 5L << 32 | 19, 4, 0, 3);
        long atEnd = fold(
                65_536,
                4,
                -2,
                5L << 32 | 19,
                4,
                0,
                3,
                -3,
                3L << 32 | 9,
                (long) 'm' << 32 | 'u' << 16 | 's',
                1L << 32 | 23,
                '7',
                -2,
                5L << 32 | 19,
                7);
        assertThat(trace)
                .containsExactly(
                        new Served(1, "right", "add", true, 0, afterFirst),
                        new Served(2, "left", "add", true, fold(65_536, 4, -2, 5L << 32 | 19, 4), afterSecond));
        assertThat(adder.milestones())
                .containsExactly(
                        (byte) (afterFirst >> 56), (byte) (afterFirst >> 48), (byte) (afterSecond >> 56), (byte)
                                (afterSecond >> 48));
        assertThat(adder.hash()).isEqualTo(atEnd);
    }

    @Test
    void valuesArriveAsEqualMutableCopies() {
        Ran ran = Ran.of(Copies.class);
        assertThat(ran.report()).isEmpty();
        assertThat(ran.results().get("back"))
                .isEqualTo(ran.results().get("sent"))
                .contains("1.50", "\u00e9t\u00e9");
        assertThat(ran.results())
                .containsEntry("isolated", "[1] [1, 2] [1, 2]")
                .containsEntry("cyclic", "a value is cyclic, or nested more than 500 deep");
    }
}
