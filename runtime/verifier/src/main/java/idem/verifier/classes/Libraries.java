package idem.verifier.classes;

import java.util.List;
import java.util.function.Predicate;

/**
 * Tells a program's libraries from its own code. That decides whether a mistake is refused at submission or fails when it
 * is reached, so a class is a library's only if it is known to be.
 */
public final class Libraries {
    /** As long as {@code com} or {@code org}, which say nothing of who wrote a class. */
    private static final int LONGEST_TOP_LEVEL_DOMAIN = 3;

    private static final List<String> CACHING = Table.rows(Libraries.class, "caching.txt");

    private final String ownRoot;
    private final Predicate<String> isPackedAsLibrary;

    /**
     * Every class whose package begins as that of {@code entry} is the program's own, wherever it comes from.
     *
     * @param isPackedAsLibrary tells of a class file, by its internal name, whether it came as part of a library
     */
    public Libraries(String entry, Predicate<String> isPackedAsLibrary) {
        this.isPackedAsLibrary = isPackedAsLibrary;
        int end = entry.indexOf('/');
        if (end <= LONGEST_TOP_LEVEL_DOMAIN) {
            end = Math.max(end, entry.indexOf('/', end + 1));
        }
        ownRoot = entry.substring(0, end + 1);
    }

    /** {@return whether the class belongs to a library} */
    public boolean contains(String name) {
        int lambda = name.indexOf("$Lambda$");
        return isElsewhere(name)
                && (CACHING.stream().anyMatch(name::startsWith)
                        || isPackedAsLibrary.test(lambda < 0 ? name : name.substring(0, lambda)));
    }

    /** {@return whether the class is outside the packages of the platform and of the program's entry} */
    public boolean isElsewhere(String name) {
        boolean isOwn = name.indexOf('/') < 0 || (!ownRoot.isEmpty() && name.startsWith(ownRoot));
        return !isOwn && !Hierarchy.isPlatform(name) && !ApiLibrary.contains(name);
    }

    /** {@return whether the class belongs to a library whose static state is known to be only constants and caches} */
    public boolean onlyCaches(String name) {
        return isElsewhere(name) && CACHING.stream().anyMatch(name::startsWith);
    }
}
