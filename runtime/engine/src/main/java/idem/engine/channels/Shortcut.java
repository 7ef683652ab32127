package idem.engine.channels;

import idem.engine.wire.WordBuffer;

/**
 * The words that one outbox has put straight into the inbox of another shard, while one thread held both. They still leave
 * in a batch, later and all together, so that the link's log has them. The receiver drops them there as it does a replay's.
 */
final class Shortcut {
    /** So many words pay for a batch. */
    private static final int MOST_WORDS = 4 << 10;

    private final Outbox outbox;
    private final long start;
    private final long startHash;
    private final WordBuffer words = new WordBuffer();

    Shortcut(Outbox outbox) {
        this.outbox = outbox;
        start = outbox.position;
        startHash = outbox.hash;
    }

    /**
     * Moves the outbox's words to the inbox, and says whether it could. It can't if they mention a future, which each shard
     * has its own cell for, or if the two ends are not level, as when a batch is on its way or one of them replays.
     */
    boolean take(Inbox inbox) {
        if (outbox.mentions() > 0
                || words.size() + outbox.size() > MOST_WORDS
                || inbox.received != outbox.position
                || inbox.hash != outbox.hash) {
            return false;
        }
        outbox.closeRun();
        words.append(outbox.array(), 0, outbox.size());
        outbox.hashLeaving();
        inbox.hash = outbox.hash;
        inbox.takeFrom(outbox);
        return true;
    }

    /** Gives the words back to the outbox, which must then be sent at once, and returns that. */
    Outbox close() {
        outbox.shortcut = null;
        outbox.rewind(start, startHash, words);
        return outbox;
    }
}
