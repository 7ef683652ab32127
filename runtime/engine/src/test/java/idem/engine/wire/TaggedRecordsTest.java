package idem.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.verifier.stored.Tag;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** {@code Later} is {@code Early} after everything has been renamed and reordered, and has grown. */
class TaggedRecordsTest {
    private sealed interface Early {
        @Tag(1)
        record Apple(
                @Tag(1) int count,
                @Tag(2) String name,
                @Tag(3) Colour colour) implements Early {}

        @Tag(2)
        record Berry() implements Early {}

        enum Colour {
            @Tag(1)
            RED,
            @Tag(2)
            GREEN
        }
    }

    private sealed interface Later {
        @Tag(9)
        record Added(@Tag(63) double weight) implements Later {}

        @Tag(2)
        record Grown(
                @Tag(1) long number,
                @Tag(2) String text,
                @Tag(3) List<String> list,
                @Tag(4) Map<String, Long> map,
                @Tag(5) @Nullable Integer boxed,
                @Tag(6) @Nullable Added part,
                @Tag(7) boolean flag)
                implements Later {}

        @Tag(1)
        record Pome(
                @Tag(3) Hue hue,
                @Tag(2) String label,
                @Tag(1) int size) implements Later {}

        enum Hue {
            @Tag(5)
            BLUE,
            @Tag(2)
            LIME,
            @Tag(1)
            RUBY
        }
    }

    private record Twice(@Tag(1) int one, @Tag(1) int other) {}

    private record Partly(int one, @Tag(1) int other) {}

    private static final RecordCodec<Early> EARLY = RecordCodec.of(Early.class);
    private static final RecordCodec<Later> LATER = RecordCodec.of(Later.class);
    private static final Later FULL =
            new Later.Grown(-7, "é", List.of(""), Map.of("k", 0L), 0, new Later.Added(-0.0), true);

    @Test
    void namesAndOrderChangeNoByte() {
        assertThat(EARLY.encode(new Early.Apple(3, "a", Early.Colour.GREEN)))
                .isEqualTo(LATER.encode(new Later.Pome(Later.Hue.LIME, "a", 3)))
                .isEqualTo(HexFormat.of().parseHex("01" + "0e" + "06" + "0161" + "02"));
    }

    @Test
    void fieldsThatWereAddedReadAsZeroEmptyOrNull() {
        assertThat(LATER.decode(EARLY.encode(new Early.Berry())))
                .isEqualTo(new Later.Grown(0, "", List.of(), Map.of(), null, null, false));
    }

    @Test
    void aBoxedZeroAndANegativeZeroAreNotTakenForAbsent() {
        assertThat(LATER.decode(LATER.encode(FULL))).isEqualTo(FULL);
    }

    @Test
    void whatALaterBuildAddedIsRefusedRatherThanDropped() {
        assertThatThrownBy(() -> EARLY.decode(LATER.encode(FULL))).hasMessageContaining("has no field 1");
        assertThatThrownBy(() -> EARLY.decode(LATER.encode(new Later.Added(1)))).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> LATER.decode(new byte[] {3, 0})).hasMessageContaining("has the number 3");
    }

    @Test
    void everyFieldNeedsANumberOfItsOwn() {
        assertThatThrownBy(() -> RecordCodec.of(Twice.class).encode(new Twice(1, 2)))
                .hasMessageContaining("both have the tag 1");
        assertThatThrownBy(() -> RecordCodec.of(Partly.class).encode(new Partly(1, 2)))
                .hasMessageContaining("needs a @Tag");
    }

    @Test
    void damageCausesNoOtherException() {
        Random random = new Random(1);
        int refused = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] bytes = LATER.encode(FULL);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                LATER.decode(bytes);
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }
}
