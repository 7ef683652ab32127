package idem.cluster.upgrade;

/**
 * Converts, as they are read, the records that an import must leave alone. Blobs are named by their hashes on other disks too,
 * and a node's notes outside its data folder may outlive that folder.
 *
 * <p>Each of these began with a 1 in formats 0 to 3, since its first field was not null. A tagged record never does, since no
 * field has the number 0. So each method returns a record of the current format as it is.
 */
public final class OldRecords {
    private OldRecords() {}

    public static byte[] outcome(byte[] stored) {
        return current("Outcome", stored);
    }

    public static byte[] inputHashes(byte[] stored) {
        return current("InputHashes", stored);
    }

    public static byte[] growth(byte[] stored) {
        return current("Growth", stored);
    }

    public static byte[] memo(byte[] stored) {
        return current("Memo", stored);
    }

    private static byte[] current(String type, byte[] stored) {
        return stored.length > 0 && stored[0] == 1 ? Format4.encode(OldDecoder.decode(type, stored)) : stored;
    }
}
