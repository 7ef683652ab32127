package idem.engine.channels;

/** What the sending ends of a shard's channels ask of its receiving ends. */
public interface Deliveries {
    /** Returns the inbox of a channel whose words are about to come. It makes the receiver if that is a new child. */
    Inbox receiving(Channel channel);

    /** Hears that a sender in this shard will never write to a channel again, even in a replay. */
    void forget(Channel channel);

    /** Returns the position up to which a channel's words have come, from any shard. */
    long received(Channel channel);

    /** Says whether a channel's sender has been given more credit than that, or will be without its receiver moving. */
    boolean hasCreditedBeyond(Channel channel, long limit);
}
