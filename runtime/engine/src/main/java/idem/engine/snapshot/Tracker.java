package idem.engine.snapshot;

import org.jspecify.annotations.Nullable;

/** What the images of one graph remember of it, so that the next can tell what has changed. Of a small one, nothing. */
public final class Tracker {
    @Nullable
    PagedGraph graph;

    public boolean isPaged() {
        return graph != null;
    }

    /** Lets go of the graph. */
    public void clear() {
        graph = null;
    }
}
