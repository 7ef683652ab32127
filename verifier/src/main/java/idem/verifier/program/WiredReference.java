package idem.verifier.program;

import idem.api.Merged;
import idem.api.spi.Misuse;
import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.ref.Reference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What stands behind a reference. References are equal if they lead to the same object, and print as its name.
 *
 * @param holder the id of the one object, or the wiring, that may call through it
 */
public record WiredReference(long id, String name, long holder) implements InvocationHandler {
    private static final ClassValue<Map<Method, MethodHandle>> DEFAULT_METHODS = new ClassValue<>() {
        @Override
        protected Map<Method, MethodHandle> computeValue(Class<?> type) {
            return new ConcurrentHashMap<>();
        }
    };

    /** Returns the handler behind {@code object}, or null if it is not a reference. */
    public static @Nullable WiredReference behind(@Nullable Object object) {
        return object instanceof Proxy && Proxy.getInvocationHandler(object) instanceof WiredReference reference
                ? reference
                : null;
    }

    /** Makes a reference that a program can call. */
    public <T> T as(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, this));
    }

    /** Returns the handler of a reference to the same object, for another to hold. */
    public WiredReference heldBy(long other) {
        return new WiredReference(id, name, other);
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] given) throws Throwable {
        Object[] arguments = given == null ? new Object[0] : given;
        if (method.getDeclaringClass() == Object.class) {
            return switch (method.getName()) {
                case "equals" -> hasReceiverOf(behind(arguments[0]));
                case "hashCode" -> Long.hashCode(id);
                default -> name;
            };
        }
        if (method.isDefault() && method.getDeclaringClass() != Merged.class) {
            return (Object) DEFAULT_METHODS
                    .get(method.getDeclaringClass())
                    .computeIfAbsent(method, WiredReference::bodyOf)
                    .invokeExact(proxy, arguments);
        }
        try {
            WiredActivity caller = WiredActivity.running();
            if (caller.id() != holder) {
                throw Misuse.foreignReference(name);
            }
            return caller.send(id, method, arguments);
        } finally {
            // A child is forgotten once its reference is unreachable, which must not happen halfway through a call.
            Reference.reachabilityFence(proxy);
        }
    }

    private boolean hasReceiverOf(@Nullable WiredReference other) {
        return other != null && other.id == id;
    }

    /** {@link InvocationHandler#invokeDefault} would not do, since it refuses an interface that is not public. */
    private static MethodHandle bodyOf(Method method) {
        try {
            return RawFields.trustedLookup()
                    .unreflectSpecial(method, method.getDeclaringClass())
                    .asFixedArity()
                    .asSpreader(Object[].class, method.getParameterCount())
                    .asType(MethodType.methodType(Object.class, Object.class, Object[].class));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("a trusted lookup can't reach " + method, e);
        }
    }
}
