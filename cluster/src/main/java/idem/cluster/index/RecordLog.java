package idem.cluster.index;

import java.io.IOException;
import java.util.List;

/** Records that only grow in number: a file on a real node, and a model of it in the simulator. It blocks on the disk. */
public interface RecordLog {
    /** Does not sync. */
    void append(byte[] content) throws IOException;

    void sync() throws IOException;

    /** Leaves out any that are damaged. */
    List<byte[]> readAll() throws IOException;
}
