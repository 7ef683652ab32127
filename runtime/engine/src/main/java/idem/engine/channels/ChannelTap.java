package idem.engine.channels;

import idem.engine.blocks.Blocks;
import idem.engine.calls.FlatLayout;
import idem.engine.calls.SentDigest;
import idem.engine.futures.Cell;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the requests that one object writes, just before they leave its outboxes. So writing them costs no more. */
public final class ChannelTap {
    /** A request that is read from a block with more has its futures left out. */
    private static final int MOST_MENTIONS = 64;

    public final SentDigest sent = new SentDigest();

    private boolean isWhole = true;

    /** Lists the futures that the first request in an inbox may name, or some of them. */
    public static List<Cell> futuresAhead(Inbox inbox) {
        return IntStream.range(0, Math.min(inbox.blocks.mentionCount(inbox.head), MOST_MENTIONS))
                .mapToObj(index -> inbox.blocks.mentioned(inbox.head, index))
                .toList();
    }

    /** Says whether it has seen every request, which it has not if some went to a {@link Spool}. */
    public boolean isWhole() {
        return isWhole;
    }

    /** Reads what was written since the outbox joined the turn. Its cursor must be closed. */
    void read(Outbox outbox) {
        long earlier = outbox.writtenBeforeTurn - outbox.position;
        isWhole &= earlier >= 0;
        if (!isWhole || outbox.replies) {
            return;
        }
        Blocks blocks = outbox.blocks;
        for (long block = outbox.firstFullBlock(); block != 0; block = blocks.next(block)) {
            earlier = read(outbox, block, blocks.used(block), earlier);
        }
        if (outbox.tail != 0) {
            var _ = read(outbox, outbox.tail, outbox.used, earlier);
        }
    }

    /** Passes over so many {@code earlier} positions, and returns how many of those are in later blocks. */
    private long read(Outbox outbox, long block, int used, long earlier) {
        int[] words = outbox.blocks.array(block);
        long left = earlier;
        for (int at = Blocks.first(block); at < Blocks.first(block) + used; at = Entry.end(words, at)) {
            int code = Entry.code(words[at]);
            int end = Entry.end(words, at);
            int positions = end - at - Entry.framing(words[at]);
            if (left < positions && Entry.isRun(words[at])) {
                readRun(outbox, words, at, (int) left);
            } else if (left == 0 && (code < Entry.REPLY || code == Entry.SPAWN)) {
                sent.add(outbox.receiver(), code, words, Entry.start(words, at), end);
            }
            left = Math.max(0, left - positions);
        }
        return left;
    }

    private void readRun(Outbox outbox, int[] words, int run, int earlier) {
        int method = Entry.code(words[run]);
        FlatLayout layout = FlatLayout.of(outbox.protocol(), method);
        boolean hasFuture = Entry.carriesFuture(words[run]);
        int[] arguments = new int[layout.words()];
        for (int row = Entry.payload(words, run) + earlier; row < Entry.end(words, run); row += layout.stride()) {
            layout.expand(words, row, hasFuture ? words[run + 2] : 0, hasFuture ? words[run + 3] : 0, arguments);
            sent.add(outbox.receiver(), method, arguments, 0, arguments.length);
        }
    }
}
