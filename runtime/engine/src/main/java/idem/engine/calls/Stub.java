package idem.engine.calls;

import idem.verifier.runtime.ObjectReference;

/** A reference as a program holds it. References are equal if they lead to the same object, and print as its name. */
public abstract class Stub implements ObjectReference {
    protected final Outlet outlet;
    protected final Values values;

    protected Stub(Outlet outlet, Values values) {
        this.outlet = outlet;
        this.values = values;
    }

    public final Outlet outlet() {
        return outlet;
    }

    @Override
    public final boolean equals(Object other) {
        return other instanceof Stub that && outlet.receiver() == that.outlet.receiver();
    }

    @Override
    public final int hashCode() {
        return Long.hashCode(outlet.receiver());
    }

    @Override
    public final String toString() {
        return outlet.receiverName();
    }
}
