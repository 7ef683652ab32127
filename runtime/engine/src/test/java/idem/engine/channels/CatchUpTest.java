package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class CatchUpTest {
    private final ReceivingShard shard = new ReceivingShard(1 << 20);
    private final CatchUp catchUp = shard.table.catchUp();
    private final Inbox inbox = shard.inbox(0);

    @Test
    void aSenderThatIsLevelMustHaveSentTheSameWords() {
        inbox.received = 10;
        inbox.hash = 77;

        catchUp.hearLevel(inbox, new CatchUp.Mark(inbox.channel(), 10, 77));
        catchUp.hearLevel(inbox, new CatchUp.Mark(inbox.channel(), 9, 76));
        assertThatThrownBy(() -> catchUp.hearLevel(inbox, new CatchUp.Mark(inbox.channel(), 10, 78)))
                .isInstanceOf(DivergenceException.class);
    }
}
