package idem.cluster.bucket;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An object in a bucket, or a folder of them. A folder's key is empty or ends with a slash. */
record Place(String bucket, String key) {
    /** One slash is enough, since a path keeps only one. */
    private static final Pattern FOLDER = Pattern.compile("s3://?([^/]+)/?(.*?)/*");

    /** Reads {@code s3://BUCKET/PREFIX}. */
    static Optional<Place> folder(String text) {
        Matcher parts = FOLDER.matcher(text);
        return parts.matches()
                ? Optional.of(new Place(parts.group(1), parts.group(2).isEmpty() ? "" : parts.group(2) + "/"))
                : Optional.empty();
    }

    /** A server or a proxy may resolve {@code ..} in a key, so no folder contains a key that has it. */
    boolean contains(Place other) {
        return bucket.equals(other.bucket)
                && other.key.startsWith(key)
                && Stream.of(other.key.split("[/\\\\]")).map(String::strip).noneMatch(".."::equals);
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + key;
    }
}
