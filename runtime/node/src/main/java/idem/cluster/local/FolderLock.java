package idem.cluster.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Lets one command at a time start or stop a local cluster's nodes, or each would overwrite the other's record of them. */
public final class FolderLock implements AutoCloseable {
    /** The system's lock is the whole process's, so its threads need one of their own. */
    private static final Map<Path, Semaphore> TURNS = new ConcurrentHashMap<>();

    private final Semaphore turn;
    private final FileChannel channel;

    private FolderLock(Semaphore turn, FileChannel channel) {
        this.turn = turn;
        this.channel = channel;
    }

    /** Waits for any other holder. */
    public static FolderLock take(Path folder) throws IOException, InterruptedException {
        Path real = folder.toRealPath();
        Semaphore turn = TURNS.computeIfAbsent(real, _ -> new Semaphore(1));
        turn.acquire();
        FileChannel channel = null;
        try {
            channel = FileChannel.open(real.resolve("nodes.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            var _ = channel.lock();
            return new FolderLock(turn, channel);
        } catch (IOException | RuntimeException e) {
            try (var _ = channel) {
                throw e;
            } finally {
                turn.release();
            }
        }
    }

    @Override
    public void close() throws IOException {
        try {
            channel.close();
        } finally {
            turn.release();
        }
    }
}
