package idem.verifier.runtime;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Does the work of the classes that {@link idem.verifier.resources.ResourceClass} writes. */
public final class ResourceCalls {
    private ResourceCalls() {}

    /** {@return the path in a jar that {@link Class#getResourceAsStream} takes a name for} A class of the JDK's looks only in its own module. */
    public static String pathOf(Class<?> asker, String name) {
        String path = pathOf(asker.getPackageName(), name);
        return asker.getPackageName().startsWith("java.") ? "jrt:/" + path : path;
    }

    /** Does the same for a class of this package. */
    public static String pathOf(String packageName, String name) {
        return name.startsWith("/")
                ? name.substring(1)
                : packageName.isEmpty() ? name : packageName.replace('.', '/') + "/" + name;
    }

    /** {@return a stream of the bytes that {@code pieces} have, one in each character} */
    public static InputStream open(String[] pieces) {
        return new ByteArrayInputStream(String.join("", pieces).getBytes(StandardCharsets.ISO_8859_1));
    }

    /** {@return whether a resource is among those that a computed name can find} The others change with every build. */
    public static boolean isData(String path) {
        return !path.startsWith("META-INF/") && !path.endsWith(".class") && !path.endsWith(".jar");
    }

    /**
     * {@return null, if plain Java would surely have found nothing either}
     *
     * @param doubt why it might have, or empty
     */
    public static @Nullable InputStream missing(String path, String doubt) {
        if (doubt.isEmpty() && isData(path) && !path.contains("./")) {
            return null;
        }
        throw new Error(Unavailable.message(
                "reading the resource " + path,
                doubt.isEmpty() ? "such a name must be a constant, with no . or .. for a folder" : doubt));
    }
}
