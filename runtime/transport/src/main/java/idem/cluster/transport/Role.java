package idem.cluster.transport;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What a certificate lets its holder do. Each role may do all that those before it may. */
public enum Role {
    READER,
    SUBMITTER,
    OPERATOR,
    NODE;

    /** Reads what {@link #word} wrote. */
    public static Optional<Role> named(String word) {
        return Stream.of(values()).filter(role -> role.word().equals(word)).findAny();
    }

    public boolean includes(Role other) {
        return compareTo(other) >= 0;
    }

    /** Returns its name in certificates, commands and messages. */
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
