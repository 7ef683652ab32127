package idem.engine.calls;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Generates stubs and protocols. Doing so once, at submission, spares every node from loading a bytecode library. */
public final class Stubs {
    private Stubs() {}

    /**
     * Covers every interface that could be an active object's, since those of children are known only at run time.
     *
     * @return class files by binary name, to be added as they are to the program's
     */
    public static SortedMap<String, byte[]> generate(ClassLoader loader, Collection<String> classNames) {
        SortedMap<String, byte[]> classes = new TreeMap<>();
        for (String name : classNames) {
            try {
                Class<?> type = Class.forName(name, false, loader);
                if (Requests.canBeActive(type)) {
                    classesFor(type).forEach((generated, bytes) -> classes.put(generated.name(), bytes));
                }
            } catch (ClassNotFoundException | NoClassDefFoundError e) {
                // It mentions a class that the program never reaches, so no object stands behind it.
            }
        }
        return classes;
    }

    /** {@return all that calls through {@code type} need, with the protocol last} */
    static Map<Generated, byte[]> classesFor(Class<?> type) {
        if (!Requests.canBeActive(type)) {
            throw new IllegalArgumentException(
                    type.getName() + " is not an interface whose abstract methods return void or Future");
        }
        Map<Generated, byte[]> classes = new LinkedHashMap<>();
        classes.put(Generated.stubOf(type), StubWriter.write(type));
        classes.putAll(ProtocolWriter.write(type));
        return classes;
    }
}
