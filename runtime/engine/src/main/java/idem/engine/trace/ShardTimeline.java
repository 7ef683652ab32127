package idem.engine.trace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gathers what a shard does while it has a thread, and gives that to the node's {@link Timeline} when it leaves. */
final class ShardTimeline {
    private static final WaitKind[] CHORES = {WaitKind.TASKS, WaitKind.MESSAGES, WaitKind.CHECKPOINT, WaitKind.RESTORE};
    private static final List<String> CHORE_NAMES = Arrays.stream(CHORES)
            .map(kind -> kind.name().toLowerCase(Locale.ROOT))
            .toList();

    private final Timeline timeline;
    private final Map<Class<?>, Labels> labels = new HashMap<>();
    private final long[] choresNs = new long[CHORES.length];
    private final List<Timeline.Event> events = new ArrayList<>();
    private @Nullable Labels latest;

    /** By slot, the key that each object has reached. */
    private long[] keys = {};

    private static final class Labels {
        final Class<?> type;
        final String keys;
        final String running;
        final String value;
        final String requests;
        long ranNs;

        Labels(Class<?> type) {
            this.type = type;
            String name = type.getName().substring(type.getName().lastIndexOf('.') + 1);
            keys = "keys " + name;
            running = "running:" + name;
            value = "value:" + name;
            requests = "requests:" + name;
        }
    }

    ShardTimeline(Timeline timeline) {
        this.timeline = timeline;
    }

    void reached(Traced object, long key) {
        int slot = object.slot();
        if (slot >= keys.length) {
            int known = keys.length;
            keys = Arrays.copyOf(keys, 2 * slot + 1);
            Arrays.fill(keys, known, keys.length, Timeline.NO_KEY);
        }
        if (key > keys[slot]) {
            // Where a restored object had been is not known.
            long from = keys[slot] == Timeline.NO_KEY ? key - 1 : keys[slot];
            keys[slot] = key;
            var event = new Timeline.Event(labelsOf(object).keys, from, key);
            if (events.isEmpty() || !events.getLast().equals(event)) {
                events.add(event);
            }
        }
    }

    void woke(Traced object, Arrival arrival, long nowNs) {
        Labels of = labelsOf(object);
        timeline.woken(arrival.fromNode() == Span.NO_NODE ? of.value : of.requests, nowNs);
    }

    /** Hears that the shard has done one thing for {@code ns}, and turns to the {@code next}. */
    void did(WaitKind done, long ns, @Nullable Traced object, WaitKind next, long nowNs) {
        if (done == WaitKind.RUNNING && object != null) {
            labelsOf(object).ranNs += ns;
        }
        for (int chore = 0; chore < CHORES.length; chore++) {
            choresNs[chore] += CHORES[chore] == done ? ns : 0;
        }
        if (next == WaitKind.CORE || next == WaitKind.FUTURE || next == WaitKind.MEMORY) {
            leave(nowNs);
        }
    }

    private void leave(long nowNs) {
        events.forEach(event -> timeline.happened(event, nowNs));
        events.clear();
        for (Labels of : labels.values()) {
            if (of.ranNs > 0) {
                timeline.worked(of.running, of.ranNs);
                of.ranNs = 0;
            }
        }
        for (int chore = 0; chore < CHORES.length; chore++) {
            if (choresNs[chore] > 0) {
                timeline.worked(CHORE_NAMES.get(chore), choresNs[chore]);
                choresNs[chore] = 0;
            }
        }
    }

    private Labels labelsOf(Traced object) {
        if (latest == null || latest.type != object.type()) {
            latest = labels.computeIfAbsent(object.type(), Labels::new);
        }
        return latest;
    }
}
