package idem.verifier.classes;

import idem.api.Group;
import idem.api.Replies;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Set;

/**
 * The classes of the API that send and wait. Their frames must be suspended like the program's, so Idem adds them to each
 * program that uses them, and they are checked, rewritten and loaded as its own code. They may have no nested classes, and
 * use only public members of the rest of the API.
 */
public final class ApiLibrary {
    private static final Set<String> NAMES = Set.of(Group.class.getName(), Replies.class.getName());

    private ApiLibrary() {}

    /** Takes a name with dots or slashes between packages. */
    public static boolean contains(String name) {
        return name.startsWith("idem") && NAMES.contains(name.replace('/', '.'));
    }

    /** Returns Idem's own copy, whatever a program's jar holds. */
    public static byte[] classFile(String name) {
        String file = "/" + name.replace('.', '/') + ".class";
        try (InputStream in = Objects.requireNonNull(Group.class.getResourceAsStream(file))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("can't read Idem's own " + name + "; install it again", e);
        }
    }
}
