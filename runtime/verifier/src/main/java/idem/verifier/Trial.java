package idem.verifier;

import java.util.Set;

/** The variants that a series of runs compares. */
public final class Trial {
    private static final Set<String> ON = Set.of(System.getProperty("idem.trial", "").split(","));

    private Trial() {}

    /** {@return whether a variant is on} */
    public static boolean on(String name) {
        return ON.contains(name);
    }
}
