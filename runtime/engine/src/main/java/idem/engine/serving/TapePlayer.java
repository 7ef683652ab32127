package idem.engine.serving;

import idem.engine.calls.Fold;
import idem.engine.calls.PlainReader;
import idem.engine.skipping.Skips;
import idem.engine.skipping.Tape;
import idem.engine.skipping.TapeReader;

/** Takes the turns of a skipped object that must publish its results again, or have its history folded with other ids. */
record TapePlayer(ActiveObject object, Skips skips, TapeReader tape) {
    /** Plays the next entry, and says whether that had come. */
    boolean step(Services services) {
        if (!tape.hasEntry()) {
            return false;
        }
        if (tape.isAtResult()) {
            services.repeat(tape.sender(), new PlainReader(tape.array(), tape.from()));
        } else if (tape.sender() == Tape.REPLY) {
            object.history = Fold.words(Fold.of(object.history, Tape.REPLY), tape.array(), tape.from(), tape.to());
        } else {
            object.beginRequest(skips.idNow(tape.sender()), tape.method(), tape.array(), tape.from(), tape.to());
        }
        tape.advance();
        return true;
    }
}
