package idem.engine.channels;

/** What the sending ends of a shard's channels ask of its receiving ends. */
public interface Deliveries {
    /**
     * Returns the receiving row of a channel within this shard, whose first words are about to come. It makes the receiver
     * if that is a new child. The row stays the channel's until it is {@link #forget forgotten}.
     */
    int rowOf(Channel channel);

    /** Takes over a chain of {@link idem.engine.blocks.Blocks}. Each has one whole entry or more, and mentions their futures. */
    void append(int row, long firstBlock, long lastBlock, long positions);

    /** Hears that a sender in this shard will never write to a channel again, even in a replay. */
    void forget(Channel channel);

    /** Returns the position up to which a channel's words have come, from any shard. */
    long received(Channel channel);

    /** Says whether a channel's sender has been given more credit than that, or will be without its receiver moving. */
    boolean hasCreditedBeyond(Channel channel, long limit);
}
