package idem.testkit.cluster;

import idem.cluster.index.RecordLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A file of records on a {@link ModelDisk}. Each takes a byte more than its content, so that an empty one has a place too. */
record ModelFile(List<byte[]> records) implements RecordLog {
    @Override
    public void append(byte[] content) {
        records.add(content);
    }

    @Override
    public void sync() {}

    @Override
    public long length() {
        return records.stream().mapToLong(record -> record.length + 1).sum();
    }

    @Override
    public Contents read(long from, long to, Taker taker) throws IOException {
        long at = 0;
        for (byte[] record : List.copyOf(records)) {
            if (from <= at && at < to) {
                taker.take(record);
            }
            at += record.length + 1;
        }
        return new Contents(List.of(), false, false);
    }

    @Override
    public Contents readAll() {
        return new Contents(List.copyOf(records), false, false);
    }

    @Override
    public Draft beginDraft(long bytes) {
        List<byte[]> drafted = new ArrayList<>();
        return new Draft() {
            @Override
            public void append(byte[] content) {
                drafted.add(content);
            }

            @Override
            public void sync() {}

            @Override
            public void replaceLog() {
                records.clear();
                records.addAll(drafted);
            }

            @Override
            public void close() {}
        };
    }
}
