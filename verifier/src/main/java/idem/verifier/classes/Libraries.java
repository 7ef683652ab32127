package idem.verifier.classes;

import java.util.List;

/**
 * Tells a program's libraries from its own code. A fat jar does not say which is which, so the packages do. That only
 * decides whether a mistake is reported at submission or when it is reached: no answer depends on it.
 */
public final class Libraries {
    /** As long as {@code com} or {@code org}, which say nothing of who wrote a class. */
    private static final int LONGEST_TOP_LEVEL_DOMAIN = 3;

    private static final List<String> CACHING = Table.rows(Libraries.class, "caching.txt");

    private final String ownRoot;

    /** Takes for the program's own every class whose package begins as that of {@code entry}, an internal name. */
    public Libraries(String entry) {
        int end = entry.indexOf('/');
        if (end <= LONGEST_TOP_LEVEL_DOMAIN) {
            end = Math.max(end, entry.indexOf('/', end + 1));
        }
        ownRoot = entry.substring(0, end + 1);
    }

    /** {@return whether the class belongs to a library} */
    public boolean contains(String name) {
        boolean isOwn = name.indexOf('/') < 0 || (!ownRoot.isEmpty() && name.startsWith(ownRoot));
        return !isOwn && !Hierarchy.isPlatform(name);
    }

    /** {@return whether the class belongs to a library whose static state is known to be only constants and caches} */
    public boolean onlyCaches(String name) {
        return contains(name) && CACHING.stream().anyMatch(name::startsWith);
    }
}
