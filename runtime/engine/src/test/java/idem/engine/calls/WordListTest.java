package idem.engine.calls;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.verifier.program.ValueTooLargeError;
import org.junit.jupiter.api.Test;

class WordListTest {
    @Test
    void aValueBeyondTheLimitIsRefusedBeforeItIsCopied() {
        var words = new WordList();
        words.putInt(1);
        assertThatThrownBy(() -> words.claim(ValueTooLargeError.MOST_WORDS))
                .isInstanceOf(ValueTooLargeError.class)
                .hasMessageContaining("2 GiB");
    }
}
