package idem.engine.skipping;

import idem.api.Sender;
import idem.engine.calls.ValueContents;
import idem.engine.calls.Values;
import idem.engine.calls.WordList;
import java.util.Arrays;

/**
 * Checks the guess that the <em>hub</em> replies as it did in the base. The hub must serve the same senders and methods in the same order,
 * with the same replies between them. So it is fed a request only after all the replies that the request could have followed from, and
 * never acts on one that the whole plan would not have sent.
 */
public final class HubGuard {
    private final String name;
    private final Skips skips;
    private final Values values;
    private final TapeDeck deck;
    private final TapeReader tape;

    public HubGuard(String name, Skips skips, Values values, TapeDeck deck, TapeReader tape) {
        this.name = name;
        this.skips = skips;
        this.values = values;
        this.deck = deck;
        this.tape = tape;
    }

    /** Says whether enough of the tape has come to check a request and its reply. The hub may do no more than that before it asks again. */
    public boolean isReady() {
        if (!tape.hasRequestsOrReplies(2)) {
            return false;
        }
        passResults();
        return true;
    }

    /** Call it before the hub serves a request. */
    public void request(long sender, int method) {
        requireNextFrom(sender);
        if (tape.method() != method) {
            giveUpForOrder();
        }
        advance();
    }

    /** Call it before a reply leaves. The same words may now stand for another file's bytes or another sender, so no reply may name those. */
    public void reply(WordList reply) {
        int[] words = Arrays.copyOf(reply.array(), reply.size());
        if (isDone() || tape.sender() != Tape.REPLY || !tape.has(words, 0, words.length)) {
            deck.giveUp(name + " gave another reply than in the base");
        }
        if (ValueContents.of(words, values)
                .filter(found -> found.files().isEmpty() && !found.classes().contains(Sender.class))
                .isEmpty()) {
            deck.giveUp(name + " replies with a file of the input, or with a sender");
        }
        advance();
    }

    boolean isDone() {
        return tape.isAtEnd();
    }

    void requireNextFrom(long sender) {
        if (isDone() || skips.idNow(tape.sender()) != sender) {
            giveUpForOrder();
        }
    }

    private void giveUpForOrder() {
        deck.giveUp(name + " serves its requests in another order than in the base");
    }

    private void advance() {
        tape.advance();
        passResults();
    }

    private void passResults() {
        while (tape.hasEntry() && tape.isAtResult()) {
            tape.advance();
        }
    }
}
