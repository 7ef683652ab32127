package idem.cluster.bucket;

import idem.engine.ports.BucketRange;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.GZIPInputStream;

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

    private record Idle(BucketRange position, InputStream stream) {}

    private final Stored objects;
    private final Deque<Idle> idle = new ArrayDeque<>();

    Unpacker(Stored objects) {
        this.objects = objects;
    }

    void read(BucketRange from, byte[] into) throws IOException {
        try {
            unpack(from, into);
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        } catch (IOException e) {
            throw new IOException(
                    NodeBuckets.placeOf(from)
                            + " no longer unpacks as it did; write it again, and submit the run again",
                    e);
        }
    }

    private void unpack(BucketRange from, byte[] into) throws IOException {
        Idle nearest = takeNearest(from).orElse(null);
        InputStream stream = nearest != null ? nearest.stream : new GZIPInputStream(new Packed(from), 1 << 16);
        byte[] skipped = new byte[SKIP_BYTES];
        for (long left = from.start() - (nearest == null ? 0 : nearest.position.start());
                left > 0;
                left -= SKIP_BYTES) {
            new DataInputStream(stream).readFully(skipped, 0, (int) Math.min(SKIP_BYTES, left));
        }
        new DataInputStream(stream).readFully(into);
        keep(new Idle(from.unpackedAt(from.start() + into.length, from.packedSize()), stream));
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

    private synchronized void keep(Idle one) throws IOException {
        idle.addLast(one);
        if (idle.size() > MOST_IDLE_STREAMS) {
            idle.removeFirst().stream.close();
        }
    }

    /** It holds no connection between reads. The JDK's stream would take a failure between two members for the end, so those pass it unchecked. */
    private final class Packed extends InputStream {
        private final BucketRange object;
        private ByteArrayInputStream fetched = new ByteArrayInputStream(new byte[0]);
        private long next;

        Packed(BucketRange object) {
            this.object = object;
        }

        @Override
        public int read() {
            return unread().read();
        }

        @Override
        public int read(byte[] into, int offset, int length) {
            return unread().read(into, offset, length);
        }

        private ByteArrayInputStream unread() {
            if (fetched.available() == 0 && next < object.packedSize()) {
                int length = (int) Math.min(FETCH_BYTES, object.packedSize() - next);
                try {
                    fetched = new ByteArrayInputStream(objects.read(object, next, length));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                next += length;
            }
            return fetched;
        }
    }
}
