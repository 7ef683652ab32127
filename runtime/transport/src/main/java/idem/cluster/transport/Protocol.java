package idem.cluster.transport;

/**
 * The version of all that processes of different {@link Build}s say to each other: frames, requests, the control group's entries,
 * and what passes between a coordinator and its hosts. Processes connect only if their versions are equal. What only the hosts of
 * one run exchange is no part of it, since those have one build. See journal/rolling-upgrades.md.
 */
public final class Protocol {
    /** Goes up with the first change to a message after a release, which {@code ProtocolShapesTest} notices. */
    public static final int VERSION = 11;

    /** Of the builds from before the protocol had a version. */
    static final int UNNUMBERED = 0;

    private Protocol() {}
}
