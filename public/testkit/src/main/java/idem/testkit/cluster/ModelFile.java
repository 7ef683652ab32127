package idem.testkit.cluster;

import idem.cluster.index.RecordLog;
import java.util.List;

/** A file of records on a {@link ModelDisk}. */
record ModelFile(List<byte[]> records) implements RecordLog {
    @Override
    public void append(byte[] content) {
        records.add(content);
    }

    @Override
    public void sync() {}

    @Override
    public void replaceAll(List<byte[]> contents) {
        records.clear();
        records.addAll(contents);
    }

    @Override
    public Contents readAll() {
        return new Contents(List.copyOf(records), false, false);
    }
}
