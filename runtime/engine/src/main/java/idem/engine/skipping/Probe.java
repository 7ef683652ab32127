package idem.engine.skipping;

import java.util.BitSet;

/**
 * A short run before a smaller plan. An object that has gained or lost a receiver has changed, but mostly sends the others what it did. The
 * probe runs it on its true input, and has an {@link Examiner} compare those channels with their tapes. So nothing is guessed: if they are the
 * same, the next plan knows that the change does not spread through them.
 *
 * @param senders the changed objects whose channels are compared
 * @param examined their receivers that are clean if those are the same
 * @param running the senders, and all that they need
 * @param ifSame what must then run
 */
record Probe(BitSet senders, BitSet examined, BitSet running, Cut ifSame) {}
