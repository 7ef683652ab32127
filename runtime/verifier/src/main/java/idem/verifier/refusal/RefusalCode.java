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
    /** The code reads a clock. */
    CLOCK,
    /** The code draws random numbers that no seed fixes. */
    RANDOMNESS,
    /** The code reads or writes files, sockets or the console. */
    IO,
    /** The code uses threads, locks or concurrent collections. */
    THREADS,
    /** The code uses reflection, method handles or class loaders. */
    REFLECTION,
    /** The code calls native code, or touches raw memory. */
    NATIVE_CODE,
    /** The code depends on addresses, the garbage collector or the call stack. */
    IDENTITY,
    /** The code reads the host's settings, or controls its process. */
    HOST_SETTING,
    /** The code uses a part of the JDK or of Idem that is not known to be deterministic. */
    NOT_ALLOWED,
    /** The code changes static state after initialization, which no other active object would see. */
    STATIC_STATE,
    /** The code waits in a frame that can't be suspended. */
    CANNOT_WAIT,
    /** A kernel does what vectors can't do exactly, or the code uses the Vector API itself. */
    NOT_LANE_WISE,
    /** A class or member that the code needs is not in the jar. */
    MISSING_CODE,
    /** A class file is corrupt, or is not what a Java compiler would produce. */
    MALFORMED_CLASS,
    /** A method, class or interface would pass the JVM's limits once Idem's code is added. */
    TOO_LARGE,
    ;

    /** Returns the code as reports print it, such as {@code racing-senders}. */
    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
