package idem.engine.calls;

import java.lang.invoke.MethodHandles;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The protocols and values of one loaded program. It is safe to share between threads. */
public final class Protocols {
    /** Several programs may share an interface of the JDK's, and a class can be defined only once. */
    private static final Object DEFINING = new Object();

    private final Values values;
    private final Map<Class<?>, Protocol> byInterface = new ConcurrentHashMap<>();

    /**
     * Describes a program.
     *
     * @param loader must see this package; whatever it lacks of {@link Stubs#generate} is generated on first use
     * @param classNames the binary names of the program's classes
     */
    public Protocols(ClassLoader loader, Collection<String> classNames) {
        values = new Values(loader, classNames);
    }

    public Values values() {
        return values;
    }

    public Protocol of(Class<?> type) {
        Protocol known = byInterface.get(type);
        return known != null ? known : byInterface.computeIfAbsent(type, this::instantiate);
    }

    private Protocol instantiate(Class<?> type) {
        try {
            return protocolClass(type)
                    .asSubclass(Protocol.class)
                    .getConstructor(Class.class, Values.class)
                    .newInstance(type, values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("can't make references of type " + type.getName(), e);
        }
    }

    private static Class<?> protocolClass(Class<?> type) throws ReflectiveOperationException {
        Generated protocol = Generated.protocolOf(type);
        synchronized (DEFINING) {
            if (!protocol.isDefined()) {
                for (Map.Entry<Generated, byte[]> each : Stubs.classesFor(type).entrySet()) {
                    if (!each.getKey().isDefined()) {
                        MethodHandles.privateLookupIn(each.getKey().neighbour(), MethodHandles.lookup())
                                .defineClass(each.getValue());
                    }
                }
            }
            return protocol.load();
        }
    }
}
