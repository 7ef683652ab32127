package idem.verifier.program;

/** The ids of objects, which are the same in every run. A wired object's id is its place in the wiring order. */
public final class ObjectIds {
    /** The sender of the wiring's requests. */
    public static final long WIRING = -1;

    private static final long CHILD_BIT = 1L << 62;
    private static final int LONGEST_PATH = 512;

    private ObjectIds() {}

    /** Returns the id of the {@code k}th child of {@code parent}, from 0: a hash, so that it fits at any depth. */
    public static long child(long parent, long k) {
        return mix(mix(parent) + k) >>> 2 | CHILD_BIT;
    }

    public static boolean isChild(long id) {
        return id >= CHILD_BIT;
    }

    /**
     * Returns the name of an object's {@code k}th child: the path to it. Those of a chain would take the square of its length, so
     * a long path is cut down to its first step and the parent's id.
     */
    public static String childName(long parent, String parentName, long k) {
        int slash = isChild(parent) && parentName.length() > LONGEST_PATH ? parentName.indexOf('/') : -1;
        String path = slash < 0 ? parentName : parentName.substring(0, slash) + "/~" + Long.toHexString(parent);
        return path + "/" + k;
    }

    /** Scrambles 64 bits, one to one. */
    public static long mix(long x) {
        long z = x + 0x9E3779B97F4A7C15L;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }
}
