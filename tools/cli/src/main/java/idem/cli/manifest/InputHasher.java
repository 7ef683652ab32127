package idem.cli.manifest;

import idem.verifier.input.RandomAccessInput;
import idem.verifier.input.UnreadableInputError;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Hashes an input's files, several at once. Each gives the same bytes at every read, so these are the hashes of what a program sees. */
public final class InputHasher {
    private InputHasher() {}

    /** Returns the SHA-256 of each file, by its name. */
    public static SortedMap<String, String> hash(RandomAccessInput input) {
        return new TreeMap<>(
                input.files().parallelStream().collect(Collectors.toMap(file -> file, file -> hash(input, file))));
    }

    private static String hash(RandomAccessInput input, String file) {
        try {
            return input.open(file).sha256();
        } catch (UnreadableInputError e) {
            throw e.asRefusal();
        }
    }
}
