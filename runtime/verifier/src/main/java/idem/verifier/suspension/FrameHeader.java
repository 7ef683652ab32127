package idem.verifier.suspension;

/**
 * The word that begins a saved frame. Its sizes let a report step from frame to frame without running them. A method has
 * at most 64 KiB of code, so each field fits.
 *
 * <pre>
 * 16 bits each, from the top: references | primitives | line, or 0 | site
 * </pre>
 */
public final class FrameHeader {
    private static final int MASK = 0xFFFF;

    private FrameHeader() {}

    static long of(int references, int primitives, int line, int site) {
        return (long) references << 48 | (long) primitives << 32 | (long) Math.max(line, 0) << 16 | site;
    }

    public static int references(long header) {
        return (int) (header >>> 48);
    }

    public static int primitives(long header) {
        return (int) (header >>> 32) & MASK;
    }

    public static int line(long header) {
        return (int) (header >>> 16) & MASK;
    }

    public static int site(long header) {
        return (int) header & MASK;
    }
}
