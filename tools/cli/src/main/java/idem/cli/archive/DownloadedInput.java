package idem.cli.archive;

import idem.api.InvalidInputException;
import idem.verifier.input.FileContent;
import idem.verifier.input.NamelessFiles;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.input.UnreadableInputError;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A store's objects as a run's input. They are fetched once, into one temporary file, which has no name and so outlives no process. */
public final class DownloadedInput implements RandomAccessInput {
    private final Map<String, FileContent> byName = new TreeMap<>();

    private record Slice(String name, FileChannel file, long start, long size) implements FileContent {
        @Override
        public void read(long position, byte[] into, int offset, int length) {
            ByteBuffer bytes = ByteBuffer.wrap(into, offset, length).slice();
            try {
                while (bytes.hasRemaining()) {
                    if (file.read(bytes, start + position + bytes.position()) < 0) {
                        throw new EOFException();
                    }
                }
            } catch (IOException e) {
                throw new UnreadableInputError(name, "can't be read from its temporary copy (" + e + ")");
            }
        }
    }

    public DownloadedInput(ObjectStore store) throws IOException {
        List<ObjectStore.Item> items = store.list("");
        if (items.isEmpty()) {
            throw new StoreException(
                    "there is nothing under " + store + "; give --input the prefix of the input's files");
        }
        FileChannel file = NamelessFiles.open().getChannel();
        Transfers.download(items, store, file);
        if (!store.list("").equals(items)) {
            throw new StoreException(store + " changed while it was read; try again once it is written");
        }
        long start = 0;
        for (ObjectStore.Item item : items) {
            byName.put(item.key(), new Slice(item.key(), file, start, item.size()));
            start += item.size();
        }
    }

    @Override
    public List<String> files() {
        return List.copyOf(byName.keySet());
    }

    @Override
    public FileContent open(String file) {
        FileContent content = byName.get(file);
        if (content == null) {
            throw new InvalidInputException(file, "no such file in the input");
        }
        return content;
    }
}
