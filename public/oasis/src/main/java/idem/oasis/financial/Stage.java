package idem.oasis.financial;

import idem.oasis.model.Losses;

/** A part of the calculation, which takes the losses that another fills, one event after another. */
public interface Stage {
    /** {@return the losses, whose rows {@link #begin} chooses, and whose values {@link #compute} fills} */
    Losses outputs();

    /** Begins an event, once the inputs' rows are chosen. */
    void begin();

    void compute(int columns);
}
