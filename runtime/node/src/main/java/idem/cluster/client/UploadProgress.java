package idem.cluster.client;

/**
 * How far the upload of the files that a run's objects read has got.
 *
 * @param skippedBytes those that the cluster had already
 */
public record UploadProgress(long totalBytes, long sentBytes, long skippedBytes) {
    public static final UploadProgress NONE = new UploadProgress(0, 0, 0);

    public long storedBytes() {
        return sentBytes + skippedBytes;
    }

    UploadProgress plus(UploadProgress more) {
        return new UploadProgress(
                totalBytes + more.totalBytes, sentBytes + more.sentBytes, skippedBytes + more.skippedBytes);
    }
}
