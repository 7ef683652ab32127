package idem.engine.run;

/**
 * The latest recovery on which a shard's state may depend, as the epoch in which that began. It starts as the shard's own {@link
 * Owner#since}, and travels with every word and value that the shard sends, so a shard's taint is the highest in its causal past.
 * A result whose taint is no later than the last agreement of the replays is of the agreed history, and need wait for no later replay.
 */
public final class Taint {
    private int epoch;

    public Taint(Owner owner) {
        epoch = owner.since();
    }

    public int epoch() {
        return epoch;
    }

    /** Hears that the shard has taken something that its objects can observe, from a shard with that taint. */
    public void raiseTo(int other) {
        epoch = Math.max(epoch, other);
    }
}
