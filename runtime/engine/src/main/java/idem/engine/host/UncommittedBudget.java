package idem.engine.host;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The backlogs of all the runs on one node, which have one limit between them. It is thread-safe. */
public final class UncommittedBudget {
    private final List<UncommittedBytes> members = new CopyOnWriteArrayList<>();

    void add(UncommittedBytes backlog) {
        members.add(backlog);
    }

    void remove(UncommittedBytes backlog) {
        members.remove(backlog);
    }

    int count() {
        return Math.max(1, members.size());
    }

    @SuppressWarnings("ReferenceEquality") // A backlog is itself and no other.
    long bytesBesides(UncommittedBytes own) {
        long bytes = 0;
        for (UncommittedBytes member : members) {
            bytes += member == own ? 0 : member.takenBytes();
        }
        return bytes;
    }
}
