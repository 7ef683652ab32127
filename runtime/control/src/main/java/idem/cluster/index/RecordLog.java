package idem.cluster.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Records in the order written: a file on a real node, and a model of it in the simulator. It blocks on the disk. */
public interface RecordLog {
    static RecordLog in(Path file) {
        return new RecordFile(file);
    }

    /** Does not sync. */
    void append(byte[] content) throws IOException;

    void sync() throws IOException;

    Contents readAll() throws IOException;

    /** Hands the records over one by one, and lists none in what it returns. A large log is then never in memory as a whole. */
    default Contents readEach(Consumer<byte[]> taker) throws IOException {
        Contents all = readAll();
        all.records().forEach(taker);
        return new Contents(List.of(), all.damaged(), all.unreadable());
    }

    /** Puts these in the place of all that there are, durably. A crash leaves either the old ones or the new. */
    void replaceAll(List<byte[]> contents) throws IOException;

    /**
     * The records that are sound.
     *
     * @param damaged whether there were other bytes among them
     * @param unreadable whether some part gave an error
     */
    record Contents(List<byte[]> records, boolean damaged, boolean unreadable) {}
}
