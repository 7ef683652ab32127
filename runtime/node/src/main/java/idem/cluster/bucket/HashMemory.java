package idem.cluster.bucket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import idem.cluster.time.ChangingKeys;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Sha256;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * The hashes of the objects that a node has read, with a file for each. They are only a cache, so nothing is synced, and a file that
 * is damaged counts as missing. It is thread-safe, and blocks on the disk.
 *
 * <pre>
 * the SHA-256, in hex, of the layout, the request without its time, and the answer | the answer
 * </pre>
 */
final class HashMemory {
    private static final int SEAL_BYTES = 64;

    /** Changes with the answer's fields, so that another build's files count as missing. */
    private static final byte[] LAYOUT = {2};

    private final Path folder;
    private final int mostObjects;
    private final AtomicInteger written = new AtomicInteger();
    private final DistinctLog log = new DistinctLog();

    /** It may hold a tenth more than {@code mostObjects} before it drops the oldest. */
    HashMemory(Path folder, int mostObjects) {
        this.folder = folder;
        this.mostObjects = mostObjects;
    }

    Optional<BucketAnswer.Hashed> find(BucketRequest.Hash object) {
        try {
            byte[] file = Files.readAllBytes(pathOf(object));
            byte[] answer = Arrays.copyOfRange(file, Math.min(SEAL_BYTES, file.length), file.length);
            return Arrays.equals(Arrays.copyOf(file, SEAL_BYTES), seal(object, answer))
                    ? Optional.of((BucketAnswer.Hashed) BucketAnswer.CODEC.decode(answer))
                            .filter(known -> object.writtenMs() == BucketRequest.Hash.ANY_TIME
                                    || object.writtenMs() == known.writtenMs())
                    : Optional.empty();
        } catch (IOException absent) {
            return Optional.empty();
        }
    }

    void keep(BucketRequest.Hash object, BucketAnswer.Hashed hashed) {
        byte[] answer = BucketAnswer.CODEC.encode(hashed);
        // A data folder that has vanished must not be made again.
        var _ = folder.toFile().mkdir();
        if (written.getAndIncrement() % Math.ceilDiv(mostObjects, 10) == 0) {
            dropTheOldest();
        }
        try (var out = Files.newOutputStream(pathOf(object))) {
            out.write(seal(object, answer));
            out.write(answer);
        } catch (IOException e) {
            log.report(folder + " can't be written, so input in S3 will be hashed again; check this node's disk");
        }
    }

    private void dropTheOldest() {
        ChangingKeys.sort(
                        Stream.ofNullable(folder.toFile().listFiles()).flatMap(Stream::of),
                        file -> -file.lastModified())
                .skip(mostObjects)
                .forEach(File::delete);
    }

    private Path pathOf(BucketRequest.Hash object) {
        return folder.resolve(Sha256.of(nameOf(object)));
    }

    /** It leaves out the time, which a node that checks a plan does not know. */
    private static byte[] nameOf(BucketRequest.Hash object) {
        return BucketRequest.CODEC.encode(new BucketRequest.Hash(object.place(), object.size(), object.tag()));
    }

    private static byte[] seal(BucketRequest.Hash object, byte[] answer) {
        return Sha256.ofAll(List.of(LAYOUT, nameOf(object), answer)).getBytes(US_ASCII);
    }
}
