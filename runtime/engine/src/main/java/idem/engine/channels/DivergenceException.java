package idem.engine.channels;

/** What came over a channel contradicts what came before. The run must stop, since one of the two is wrong. */
public final class DivergenceException extends RuntimeException {
    private final transient Channel channel;

    DivergenceException(Channel channel, String problem) {
        super(problem);
        this.channel = channel;
    }

    static DivergenceException ofFewerMessages(Channel channel) {
        return new DivergenceException(channel, "a replay sent fewer messages than were sent before");
    }

    public Channel channel() {
        return channel;
    }
}
