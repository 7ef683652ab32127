package idem.engine.channels;

import idem.engine.blocks.Blocks;

/**
 * How far an outbox has copied its words straight into the queue of another shard, while one thread held both. They stay in the
 * outbox, and leave in a batch later and all together, so that the link's log has them. The receiver drops them there as it does a replay's.
 */
final class Shortcut {
    /** So many words pay for a batch. */
    static final int MOST_WORDS = 4 << 10;

    private long position;
    private long hash;

    /** How many words of the outbox's tail have been copied. */
    private int copiedWords;

    Shortcut(Outbox outbox) {
        position = outbox.position;
        hash = outbox.hash;
    }

    /**
     * Copies the outbox's new words, and says whether it could. It can't if they mention a future, which each shard has its
     * own cell for, or if the two ends are not level, as when a batch is on its way or one of them replays.
     */
    boolean take(Outbox outbox, BatchReceiver receiver) {
        if (outbox.written() == position) {
            return true;
        }
        outbox.putLoneMarkInBlock();
        if (outbox.hasFullBlocks() || outbox.used > MOST_WORDS || outbox.blocks.mentionCount(outbox.tail) > 0) {
            return false;
        }
        int[] words = outbox.blocks.array(outbox.tail);
        int first = Blocks.first(outbox.tail);
        int positions = (int) (outbox.written() - position);
        long endHash = hash + StreamHash.of(words, first + copiedWords, positions, position);
        if (!receiver.take(
                outbox.channel(),
                position,
                hash,
                endHash,
                positions,
                words,
                first + copiedWords,
                first + outbox.used)) {
            return false;
        }
        position += positions;
        hash = endHash;
        copiedWords = outbox.used;
        outbox.lastRun = BlockChain.NO_RUN;
        return true;
    }

    /** Ends an outbox's shortcut, since its words are about to be logged. */
    static void close(Outbox outbox) {
        outbox.shortcut = null;
    }
}
