package idem.verifier.wiring;

import org.jspecify.annotations.Nullable;

/** One of ours that a program is handed. The JVM's hash of it would vary from run to run, so the program never sees that. */
abstract class Anonymous {
    private final String name;

    Anonymous(String name) {
        this.name = name;
    }

    @Override
    public final int hashCode() {
        return 0;
    }

    @Override
    public final boolean equals(@Nullable Object other) {
        return this == other;
    }

    @Override
    public final String toString() {
        return name;
    }
}
