package idem.cluster.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FanInTest {
    private static final long MS = 1_000_000;

    private final FanIn fanIn = new FanIn(0);
    private long nowNs;

    @Test
    void onlyTheLastOfEachRoundLeavesAtOnceInWhateverOrderTheyCome() {
        assertThat(play("abcdef" + "cefabd" + "dbfcea")).isEqualTo("ABCDEF" + "cefabD" + "dbfceA");
    }

    @Test
    void aFewSendersAreNeverHeld() {
        assertThat(play("abcabcabc")).isEqualTo("ABCABCABC");
    }

    @Test
    void aSenderThatHasStoppedIsSoonForgotten() {
        assertThat(play("abcdefg" + "abcdefg" + "abcdef")).endsWith("abcdef");
        nowNs += 400 * MS;
        assertThat(play("abcdef" + "abcdef")).isEqualTo("ABCDEF" + "abcdeF");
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
