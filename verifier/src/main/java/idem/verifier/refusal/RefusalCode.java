package idem.verifier.refusal;

import java.util.Locale;

/** The kinds of refusal. Their labels are stable, so scripts may match on them. */
public enum RefusalCode {
    /** An object that serves in arrival order has two or more senders. */
    RACING_SENDERS,
    /** An object's serving policy is contradictory or malformed. */
    BAD_POLICY,
    /** An active object's type is not an interface of requests. */
    BAD_INTERFACE,
    /** A parameter, a result or a child's argument is not a value. */
    NOT_A_VALUE,
    /** A reference, a publisher or the wiring itself gets to where the graph would not show it. */
    LEAKED_REFERENCE,
    /** A result's name could be published by two objects. */
    SHARED_RESULT,
    /** An object is undefined, defined twice or named like another, or the wiring waits. */
    BAD_WIRING,
    /** An object's initial state holds something that can't be copied. */
    UNCOPYABLE_STATE,
    ;

    /** Returns the code as reports print it, such as {@code racing-senders}. */
    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
