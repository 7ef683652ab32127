package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final CatchUp.Mark MARK = new CatchUp.Mark(Channel.requests(0, 1), 10, 77);

    @Test
    void aReceiverThatIsLevelOrBehindHoldsNothingUp() {
        assertThat(isDoneAt(10, 77)).isTrue();
        assertThat(isDoneAt(11, 78)).isTrue();
    }

    @Test
    void oneThatIsAheadOrHasOtherWordsDoes() {
        assertThat(isDoneAt(9, 76)).isFalse();
        assertThat(isDoneAt(10, 78)).isFalse();
    }

    private static boolean isDoneAt(long position, long hash) {
        var catchUp = new CatchUp();
        catchUp.hear(MARK, position, hash);
        return catchUp.isDone();
    }
}
