package idem.cluster.transport;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What a certificate lets its holder do. Up to {@link #NODE}, each role may do all that those before it may. */
public enum Role {
    READER,
    SUBMITTER,
    OPERATOR,
    NODE,
    /** May read, and be a node that never votes. It may not lead, recover or revoke. */
    WORKER;

    /** Reads what {@link #word} wrote. */
    public static Optional<Role> named(String word) {
        return Stream.of(values()).filter(role -> role.word().equals(word)).findAny();
    }

    public boolean includes(Role other) {
        return switch (this) {
            case READER, SUBMITTER, OPERATOR -> compareTo(other) >= 0;
            case NODE -> true;
            case WORKER -> other == WORKER || other == READER;
        };
    }

    /** Returns its name in certificates, commands and messages. */
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
