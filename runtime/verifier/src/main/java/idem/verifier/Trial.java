package idem.verifier;

import java.util.Set;

/** The variants that a series of runs compares. */
public final class Trial {
    private static final Set<String> ON = Set.of(System.getProperty("idem.trial", "").split(","));

    private Trial() {}

    /** Notes the time of a step of the start. */
    public static void mark(String step) {
        if (on("marks")) {
            System.err.println("mark " + step + " " + System.currentTimeMillis());
        }
    }

    /** {@return whether a variant is on} */
    public static boolean on(String name) {
        return ON.contains(name);
    }
}
