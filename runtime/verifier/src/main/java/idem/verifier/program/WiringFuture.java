package idem.verifier.program;

import idem.api.spi.NamedFuture;

/** The future of a request that the wiring sent. */
public final class WiringFuture<T> extends NamedFuture<T> {
    /** Names the wiring's {@code number}th future. */
    public WiringFuture(long number) {
        super(ObjectIds.WIRING, number);
    }

    @Override
    @SuppressWarnings({"unchecked", "NullAway"}) // A result may be null, whatever its type.
    public T get() {
        return (T) WiredActivity.running().await(this);
    }
}
