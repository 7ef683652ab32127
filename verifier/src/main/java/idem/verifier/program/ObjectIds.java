package idem.verifier.program;

/** The ids of objects, which are the same in every run. A wired object's id is its place in the wiring order. */
public final class ObjectIds {
    /** The sender of the wiring's requests. */
    public static final long WIRING = -1;

    private static final long CHILD_BIT = 1L << 62;

    private ObjectIds() {}

    /** Returns the id of the {@code k}th child of {@code parent}, from 0: a hash, so that it fits at any depth. */
    public static long child(long parent, long k) {
        return mix(mix(parent) + k) >>> 2 | CHILD_BIT;
    }

    public static boolean isChild(long id) {
        return id >= CHILD_BIT;
    }

    /** Returns the name of the {@code k}th child of the object named {@code parent}. */
    public static String childName(String parent, long k) {
        return parent + "/" + k;
    }

    /** Scrambles 64 bits, one to one. */
    public static long mix(long x) {
        long z = x + 0x9E3779B97F4A7C15L;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }
}
