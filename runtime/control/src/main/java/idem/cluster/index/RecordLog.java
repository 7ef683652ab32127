package idem.cluster.index;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Records in the order written: a file on a real node, and a model of it in the simulator. It blocks on the disk. */
public interface RecordLog {
    static RecordLog in(Path file) {
        return new RecordFile(file);
    }

    /** Does not sync. */
    void append(byte[] content) throws IOException;

    void sync() throws IOException;

    /** Returns the byte at which the next record will begin. */
    long length() throws IOException;

    /**
     * Hands over, one by one, the records between two {@link #length lengths} that the log has had. It lists none in what it
     * returns, so a large log is never in memory as a whole.
     */
    Contents read(long from, long to, Taker taker) throws IOException;

    default Contents readAll() throws IOException {
        List<byte[]> records = new ArrayList<>();
        Contents rest = read(0, Long.MAX_VALUE, records::add);
        return new Contents(records, rest.damaged(), rest.unreadable());
    }

    /** Begins a log that is to take this one's place, or fails if there is no room for about so many bytes. */
    Draft beginDraft(long bytes) throws IOException;

    /** Drops as many of some records as it can without further room, and leaves all others in their places. A model has room enough. */
    default void free(long to, Predicate<byte[]> isGone) throws IOException {}

    interface Taker {
        void take(byte[] record) throws IOException;
    }

    /** Closing it drops what has not taken the log's place. */
    interface Draft extends Closeable {
        void append(byte[] content) throws IOException;

        void sync() throws IOException;

        /** Takes the log's place, which is durable after the log's next sync. A crash leaves either the old records or the new. */
        void replaceLog() throws IOException;
    }

    /**
     * The records that are sound.
     *
     * @param damaged whether there were other bytes among them
     * @param unreadable whether some part gave an error
     */
    record Contents(List<byte[]> records, boolean damaged, boolean unreadable) {}
}
