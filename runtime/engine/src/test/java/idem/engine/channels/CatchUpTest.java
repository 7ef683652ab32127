package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway") // Comparing a mark takes neither a post nor a dispatch.
class CatchUpTest {
    private final CatchUp catchUp = new CatchUp(null);
    private final Inbox inbox = new Inbox(null, Channel.requests(0, 1));

    @Test
    void aSenderThatIsLevelMustHaveSentTheSameWords() {
        inbox.received = 10;
        inbox.hash = 77;

        catchUp.hearLevel(inbox, new CatchUp.Mark(inbox.channel, 10, 77));
        catchUp.hearLevel(inbox, new CatchUp.Mark(inbox.channel, 9, 76));
        assertThatThrownBy(() -> catchUp.hearLevel(inbox, new CatchUp.Mark(inbox.channel, 10, 78)))
                .isInstanceOf(DivergenceException.class);
    }
}
