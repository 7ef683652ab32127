package idem.engine.reuse;

import idem.engine.ports.CacheDisk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers the replies of all a host's shards into segments. It is thread-safe. */
final class Recorder {
    /** A crash loses the open segment, which a few long tasks would never fill. */
    private static final int MOST_TICKS_OPEN = 250;

    private final CacheDisk disk;
    private final String ending;
    private @Nullable Segment open;
    private int ticksOpen;

    Recorder(CacheDisk disk, String ending) {
        this.ending = ending;
        this.disk = disk;
    }

    /** Keeps them side by side, since they are likely to be asked for together. */
    void add(List<StoredReply> replies) {
        List<Segment> full = new ArrayList<>(0);
        synchronized (this) {
            for (StoredReply reply : replies) {
                if (open == null) {
                    open = new Segment();
                }
                open.add(reply);
                if (open.isFull()) {
                    full.add(take());
                }
            }
        }
        full.forEach(this::store);
    }

    void tick() {
        Segment old;
        synchronized (this) {
            old = open != null && ++ticksOpen >= MOST_TICKS_OPEN ? take() : null;
        }
        store(old);
    }

    void flush() {
        store(take());
    }

    private synchronized @Nullable Segment take() {
        Segment taken = open;
        open = null;
        ticksOpen = 0;
        return taken;
    }

    private void store(@Nullable Segment segment) {
        if (segment != null) {
            segment.addTo(disk, ending);
        }
    }
}
