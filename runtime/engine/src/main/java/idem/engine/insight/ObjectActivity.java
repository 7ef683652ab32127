package idem.engine.insight;

/** What an object is doing between two of its shard's slices. */
public enum ObjectActivity {
    /** It can move, and needs only a core. */
    READY,
    /** It is in {@code get()}. */
    AWAITING_FUTURE,
    /** It is in {@code serve}, or has requests queued but must serve a silent sender first. */
    AWAITING_SENDER,
    /** It has sent more than a receiver has invited. */
    AWAITING_CREDIT,
    /** It has served all that it was sent. */
    IDLE,
    /** A one-way request threw, and it will never serve again. */
    HALTED;

    public boolean isWaiting() {
        return this == AWAITING_FUTURE || this == AWAITING_SENDER || this == AWAITING_CREDIT;
    }
}
