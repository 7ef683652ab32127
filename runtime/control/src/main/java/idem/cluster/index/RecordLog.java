package idem.cluster.index;

import java.io.IOException;
import java.util.List;

/** Records that only grow in number: a file on a real node, and a model of it in the simulator. It blocks on the disk. */
public interface RecordLog {
    /** Does not sync. */
    void append(byte[] content) throws IOException;

    void sync() throws IOException;

    Contents readAll() throws IOException;

    /**
     * The records that are sound.
     *
     * @param damaged whether there were other bytes among them
     * @param unreadable whether some part gave an error
     */
    record Contents(List<byte[]> records, boolean damaged, boolean unreadable) {}
}
