package idem.engine.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplyPiecesTest {
    /** The packed words of the last three end just before, at, and just after the end of a piece. */
    @ParameterizedTest
    @CsvSource({
        "1, 0, 1",
        "65535, 0.5, 1",
        "65536, 1, 1",
        "65537, 0.5, 1",
        "4500001, 0.95, 1",
        "2200000, 0, 3",
        "1048316, 0, 1",
        "1048317, 0, 1",
        "1048318, 0, 2"
    })
    void aReplyIsPutTogetherAgain(int words, double zeros, int count) {
        var random = new Random(words);
        int[] reply = random.ints(words)
                .map(word -> random.nextDouble() < zeros ? 0 : word | 1)
                .toArray();

        List<int[]> pieces = ReplyPieces.cut(reply);

        assertThat(pieces).hasSize(count);
        var gathered = new ReplyPieces();
        for (int piece = 0; piece < count; piece++) {
            assertThat(pieces.get(piece).length).isBetween(1, SealedReply.MOST_WORDS);
            assertThat(gathered.add(pieces.get(piece))).isEqualTo(piece == count - 1);
        }
        assertThat(Arrays.mismatch(gathered.reply(), reply)).isEqualTo(-1);
    }
}
