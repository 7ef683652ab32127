package idem.engine.replay;

/**
 * What the replay of one stretch has shown.
 *
 * @param how what differs, or why nothing was shown
 */
public record Finding(Kind kind, String how) {
    static final Finding SAME = new Finding(Kind.SAME, "");

    public enum Kind {
        SAME,
        DIFFERENT,
        UNKNOWN
    }

    static Finding different(String how) {
        return new Finding(Kind.DIFFERENT, how);
    }

    static Finding unknown(String why) {
        return new Finding(Kind.UNKNOWN, why);
    }
}
