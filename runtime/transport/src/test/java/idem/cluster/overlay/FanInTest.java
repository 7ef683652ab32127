package idem.cluster.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FanInTest {
    private static final long MS = 1_000_000;

    private final FanIn fanIn = new FanIn(0);
    private long nowNs;

    @Test
    void onlyTheLastOfEachRoundLeavesAtOnceInWhateverOrderTheyCome() {
        assertThat(play("abcd" + "cabd" + "dbca")).isEqualTo("ABCD" + "cabD" + "dbcA");
    }

    @Test
    void twoSendersAreNeverHeld() {
        assertThat(play("ababab")).isEqualTo("ABABAB");
    }

    @Test
    void aSenderThatHasStoppedIsSoonForgotten() {
        assertThat(play("abcd" + "abcd" + "abc")).endsWith("abc");
        nowNs += 400 * MS;
        assertThat(play("abc" + "abc")).isEqualTo("ABC" + "abC");
    }

    /** Returns the senders, in upper case where a frame left at once. */
    private String play(String senders) {
        var outcome = new StringBuilder();
        senders.chars().forEach(sender -> {
            nowNs += MS;
            outcome.appendCodePoint(
                    fanIn.admit(sender, nowNs).equals(FanIn.HOLD) ? sender : Character.toUpperCase(sender));
        });
        return outcome.toString();
    }
}
