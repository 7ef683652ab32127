package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.engine.channels.ReceivingShard.Item;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Timing decides whether a mark travels alone or in a segment, so a replay may send it the other way. */
class LoneMarkTest {
    private static final List<Item> STREAM = List.of(mark(5), new Item(0, 6, 0, ReceivingShard.NO_FUTURE), mark(9));

    private final ReceivingShard shard = new ReceivingShard(1 << 20);
    private final Inbox inbox = shard.inbox(0);

    @Test
    void itHasTheHashOfItsEntryAtEveryPosition() {
        var random = new Random(1);
        int[] entry = new int[Entry.MARK_WORDS];
        for (long position = 0; position < 2_000; position++) {
            long key = random.nextLong();
            Entry.setMark(entry, 0, key);

            assertThat(StreamHash.ofMark(key, position)).isEqualTo(StreamHash.of(entry, 0, entry.length, position));
        }
    }

    @Test
    void itIsNotQueuedInAnEmptyInboxAndYetIsRestored() {
        assertThat(inbox.takeMark(0, 0, 5)).isTrue();

        assertThat(shard.table.queuedBytes()).isZero();
        assertThat(shard.restored().inbox(0).lastKey).isEqualTo(5);
    }

    @Test
    void itNeverOvertakesARequest() {
        shard.send(0, STREAM, 0, 2);
        assertThat(inbox.takeMark(inbox.received, inbox.hash, 9)).isTrue();
        Merge merge = shard.merge(1);

        assertThat(inbox.lastKey).isEqualTo(5);
        assertThat(ReceivingShard.serve(merge.next(), 1)).containsExactly(STREAM.get(1));
        assertThat(merge.next().isEmpty()).isTrue();
        assertThat(inbox.lastKey).isEqualTo(9);
    }

    @Test
    void aRepeatInEitherFormIsDropped() {
        assertThat(inbox.takeMark(0, 0, 5)).isTrue();
        assertThat(inbox.takeMark(0, 0, 5)).isFalse();
        shard.send(0, STREAM, 0, 3);
        assertThat(inbox.takeMark(0, 0, 5)).isFalse();

        var plain = new ReceivingShard(1 << 20);
        plain.send(0, STREAM, 0, 3);
        assertThat(shard.table.imbalance()).isEqualTo(plain.table.imbalance());
        assertThat(inbox.countRequests()).isEqualTo(1);
    }

    @Test
    void aReplayThatDiffersIsCaught() {
        shard.send(0, STREAM, 0, 1);

        assertThatThrownBy(() -> inbox.takeMark(0, 0, 4)).hasMessageContaining("other messages");
        assertThatThrownBy(() -> inbox.takeMark(3, inbox.hash + 1, 9)).hasMessageContaining("other messages");
        assertThatThrownBy(() -> inbox.takeMark(5, inbox.hash, 9)).hasMessageContaining("missing");
        assertThat(inbox.lastKey).isEqualTo(5);
    }

    private static Item mark(int key) {
        return new Item(Entry.MARK, key, 0, ReceivingShard.NO_FUTURE);
    }
}
