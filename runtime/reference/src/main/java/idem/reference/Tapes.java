package idem.reference;

import java.nio.IntBuffer;

/** What an audited run has kept. Any thread may call it. */
public interface Tapes {
    /** Returns a wired object's tape, as {@link idem.verifier.outcome.TapeFormat} lays it out. It may be empty. */
    IntBuffer of(int object);

    /** Finds the class of a value by the two words that name it. */
    Class<?> classOf(long hash);
}
