package idem.cluster.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the size of a socket's receive buffer. Linux sizes it for the mean rate, and a program sends in bursts. Where packets are
 * large, a burst that finds less room than one of them waits a quarter of a second for a timer.
 */
final class ReceiveBuffer {
    private static final int WANTED_BYTES = 2 << 20;

    private ReceiveBuffer() {}

    /** Returns null, which leaves it to the system, unless so much is allowed. A smaller size would be granted, and never grow. */
    static @Nullable Integer bytes() {
        try {
            long allowed = Long.parseLong(Files.readAllLines(Path.of("/proc/sys/net/core/rmem_max")).getFirst());
            return idem.engine.ports.Trial.on("buf") && allowed >= WANTED_BYTES ? WANTED_BYTES : null;
        } catch (IOException notLinux) {
            return null;
        }
    }
}
