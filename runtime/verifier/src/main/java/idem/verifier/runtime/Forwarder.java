package idem.verifier.runtime;

import idem.verifier.heap.RawFields;
import idem.verifier.program.WiredReference;
import java.io.Serializable;
import java.lang.ref.Reference;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reference as the wiring and the reference executor give it to a program. A {@link java.lang.reflect.Proxy} would not
 * do, since it wraps the checked exceptions that a default method or a collection throws without declaring them.
 *
 * <p>Its own methods are static, so that no request can have the name of one.
 */
@SuppressWarnings({"serial", "NullAway.Init"}) // Nothing is serialized, and no constructor runs.
public abstract class Forwarder implements ObjectReference, Serializable {
    /** A generated subclass, and the methods that it forwards, by number. */
    record Subclass(Class<?> type, List<Method> methods) {}

    private static final ClassValue<Subclass> SUBCLASSES = new ClassValue<>() {
        @Override
        protected Subclass computeValue(Class<?> type) {
            return ForwarderWriter.define(type);
        }
    };

    private Subclass subclass;
    private WiredReference target;

    @SuppressWarnings("UnusedVariable") // It only keeps the child from the collector.
    private @Nullable Object child;

    /** {@return an implementation of the interface that sends its requests to {@code target}} */
    public static <T> T of(Class<T> type, WiredReference target) {
        return type.cast(make(SUBCLASSES.get(type), target));
    }

    /** {@return one with the same interface as {@code model}} */
    public static Forwarder like(Forwarder model, WiredReference target) {
        return make(model.subclass, target);
    }

    /** Keeps the reference executor's child alive for as long as its reference is. */
    public static void hold(Forwarder forwarder, Object child) {
        forwarder.child = child;
    }

    public static WiredReference targetOf(Forwarder forwarder) {
        return forwarder.target;
    }

    /** The body of each generated method. */
    public static @Nullable Object forward(Forwarder forwarder, int method, @Nullable Object[] arguments) {
        try {
            return forwarder.target.send(forwarder.subclass.methods.get(method), arguments);
        } finally {
            // A child is forgotten once its reference is unreachable, which must not happen halfway through a call.
            Reference.reachabilityFence(forwarder);
        }
    }

    @Override
    public final boolean equals(@Nullable Object other) {
        return other instanceof Forwarder that && target.id() == that.target.id();
    }

    @Override
    public final int hashCode() {
        return Long.hashCode(target.id());
    }

    @Override
    public final String toString() {
        return target.name();
    }

    private static Forwarder make(Subclass subclass, WiredReference target) {
        Forwarder forwarder = (Forwarder) RawFields.allocate(subclass.type);
        forwarder.subclass = subclass;
        forwarder.target = target;
        return forwarder;
    }
}
