package idem.cluster.bucket;

import idem.api.InvalidInputException;
import idem.api.spi.Gzip;
import idem.engine.ports.BucketRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;

/**
 * Reads ranges of what gzip objects unpack to, so that the cluster need keep no unpacked copy. Such a file can only be read from its start,
 * so a few streams stay where their last read ended, for a later one to go on from. It is thread-safe, and blocks.
 */
final class Unpacker {
    private static final int MOST_IDLE_STREAMS = 16;
    private static final int FETCH_BYTES = 1 << 20;
    private static final int SKIP_BYTES = 1 << 16;

    /** Gives the bytes of an object as they are stored. */
    interface Stored {
        byte[] read(BucketRange object, long start, int length) throws IOException;
    }

    private record Idle(BucketRange position, Gzip stream) {}

    private final Stored objects;
    private final Deque<Idle> idle = new ArrayDeque<>();

    Unpacker(Stored objects) {
        this.objects = objects;
    }

    void read(BucketRange from, byte[] into) throws IOException {
        Idle nearest = takeNearest(from).orElseGet(() -> new Idle(from.unpackedAt(0, from.packedSize()), open(from)));
        try {
            byte[] skipped = new byte[SKIP_BYTES];
            for (long left = from.start() - nearest.position.start(); left > 0; left -= SKIP_BYTES) {
                readFully(nearest, skipped, (int) Math.min(SKIP_BYTES, left));
            }
            readFully(nearest, into, into.length);
        } catch (UncheckedIOException e) {
            nearest.stream.close();
            throw Objects.requireNonNull(e.getCause());
        } catch (InvalidInputException e) {
            nearest.stream.close();
            throw new IOException(
                    NodeBuckets.placeOf(from)
                            + " no longer unpacks as it did; write it again, and submit the run again",
                    e);
        }
        keep(new Idle(from.unpackedAt(from.start() + into.length, from.packedSize()), nearest.stream));
    }

    private static void readFully(Idle from, byte[] into, int length) {
        if (from.stream.read(into, length) < length) {
            throw new InvalidInputException(from.position.key(), "it has become shorter");
        }
    }

    private synchronized Optional<Idle> takeNearest(BucketRange wanted) {
        Optional<Idle> nearest = idle.stream()
                .filter(one -> one.position.start() <= wanted.start()
                        && one.position
                                .unpackedAt(wanted.start(), one.position.packedSize())
                                .equals(wanted))
                .max(Comparator.comparingLong(one -> one.position.start()));
        nearest.ifPresent(idle::remove);
        return nearest;
    }

    private synchronized void keep(Idle one) {
        idle.addLast(one);
        if (idle.size() > MOST_IDLE_STREAMS) {
            idle.removeFirst().stream.close();
        }
    }

    /** The stream holds no connection between reads. */
    private Gzip open(BucketRange object) {
        Gzip.Source packed = (position, into, offset, length) -> {
            try {
                System.arraycopy(objects.read(object, position, length), 0, into, offset, length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        return new Gzip(object.key(), object.packedSize(), packed, FETCH_BYTES);
    }
}
