package idem.engine.ports;

/** Says where a small result lies in a <em>pack</em>, which is one blob with the bytes of many, one after another. */
public record PackedResult(String name, String sha256, int offset, int size) {
    /** A pack has at most so many bytes, so it is sent as one piece, and is cheap to fetch for one result. */
    public static final int MOST_PACK_BYTES = 1 << 20;
}
