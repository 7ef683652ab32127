package idem.cluster.cache;

import idem.engine.ports.CacheDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads files for one job, and keeps the latest open, since replies that are asked for together were mostly stored together. */
final class OpenFiles implements CacheDisk.Bases, AutoCloseable {
    private final Supplier<List<String>> files;
    private String latest = "";
    private @Nullable FileChannel channel;

    OpenFiles(Supplier<List<String>> files) {
        this.files = files;
    }

    @Override
    public List<String> files() {
        return files.get();
    }

    @Override
    public byte[] read(String file, long position, int length) {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        try {
            if (channel == null || !file.equals(latest)) {
                close();
                channel = FileChannel.open(Path.of(file));
                latest = file;
            }
            for (int count = 0; count >= 0 && bytes.hasRemaining(); ) {
                count = channel.read(bytes, position + bytes.position());
            }
        } catch (IOException _) {
            close();
        }
        return bytes.hasRemaining() ? Arrays.copyOf(bytes.array(), bytes.position()) : bytes.array();
    }

    @Override
    public void close() {
        try (FileChannel _ = channel) {
            channel = null;
        } catch (IOException _) {
            // Nothing was written.
        }
    }
}
