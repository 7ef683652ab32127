package idem.engine.trace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Running totals of what one shard's time has gone on. The difference between two readings accounts for a stay there. */
final class TimeSheet {
    /** How far an object may get ahead of the others of its class, and so how soon another can take its place. */
    private static final long MOST_LEAD_NS = 50_000_000;

    /** In the order in which a stay's spans are listed. Running objects come after these. */
    private static final List<WaitKind> KINDS = List.of(
            WaitKind.RESTORE,
            WaitKind.FUTURE,
            WaitKind.MEMORY,
            WaitKind.CHECKPOINT,
            WaitKind.CORE,
            WaitKind.TURNS,
            WaitKind.MESSAGES,
            WaitKind.TASKS);

    private static final int[] SLOTS =
            Arrays.stream(WaitKind.ALL).mapToInt(KINDS::indexOf).toArray();

    private final NodeTrace node;
    private final Naming naming;
    private final List<Occupant> classes = new ArrayList<>();

    /** By slot: first the kinds, then the classes. */
    private long[] spentNs = new long[KINDS.size()];

    private WaitKind doing = WaitKind.RESTORE;
    private long lookedNs;

    /** How long the node had run tasks when this shard began to wait for a core. */
    private long nodeTaskNs;

    /** One class, and the object of it that has lately run most, by a majority vote that is weighted by time. */
    private static final class Occupant {
        final Class<?> type;
        final int number;
        long object;
        long leadNs;

        Occupant(Class<?> type, int number) {
            this.type = type;
            this.number = number;
        }

        void ran(long id, long ns) {
            leadNs += id == object ? ns : -ns;
            object = leadNs <= 0 ? id : object;
            leadNs = Math.min(Math.abs(leadNs), MOST_LEAD_NS);
        }
    }

    TimeSheet(NodeTrace node, Naming naming, long nowNs) {
        this.node = node;
        this.naming = naming;
        lookedNs = nowNs;
    }

    WaitKind doing() {
        return doing;
    }

    long lookedNs() {
        return lookedNs;
    }

    long[] reading() {
        return spentNs.clone();
    }

    /** Charges the time since the last look. If objects were running, all of it goes to the latest, as a sample. */
    void look(long nowNs, @Nullable Traced latest, WaitKind next) {
        long ns = nowNs - lookedNs;
        if (doing == WaitKind.RUNNING) {
            if (latest != null) {
                int place = placeOf(latest.type());
                classes.get(place).ran(latest.id(), ns);
                spentNs[KINDS.size() + place] += ns;
            }
        } else if (doing == WaitKind.CORE) {
            long checkpointNs = node.checkpointNsIn(lookedNs, nowNs);
            spentNs[SLOTS[WaitKind.CHECKPOINT.code()]] += checkpointNs;
            long taskNs = Math.min(node.taskNs() - nodeTaskNs, ns - checkpointNs);
            spentNs[SLOTS[WaitKind.TASKS.code()]] += taskNs;
            spentNs[SLOTS[WaitKind.CORE.code()]] += ns - checkpointNs - taskNs;
        } else {
            spentNs[SLOTS[doing.code()]] += ns;
        }
        if (doing == WaitKind.CHECKPOINT) {
            node.checkpointed(lookedNs, nowNs);
        } else if (doing == WaitKind.TASKS) {
            node.ranTasks(ns);
        }
        nodeTaskNs = next == WaitKind.CORE ? node.taskNs() : 0;
        lookedNs = nowNs;
        doing = next;
    }

    /**
     * Adds the time since an earlier reading to a chain.
     *
     * @param running what the objects' running counts as
     * @param idle what having nothing to do counts as
     */
    void addSince(long[] earlierNs, WaitKind running, WaitKind idle, @Nullable Traced waiter, Chain chain) {
        int type = typeOf(waiter);
        int object = objectOf(waiter);
        long fromUs = chain.endUs();
        long toUs = fromUs;
        for (int slot = 0; slot < spentNs.length; slot++) {
            toUs += usSince(earlierNs, slot);
        }
        for (int slot = 0; slot < spentNs.length; slot++) {
            long lengthUs = usSince(earlierNs, slot);
            if (slot < KINDS.size()) {
                WaitKind kind = KINDS.get(slot) == WaitKind.FUTURE ? idle : KINDS.get(slot);
                chain.addOfStay(kind, node.node, type, object, lengthUs, fromUs, toUs);
            } else {
                Occupant ran = classes.get(slot - KINDS.size());
                chain.addOfStay(running, node.node, ran.number, numberOf(ran.object), lengthUs, fromUs, toUs);
            }
        }
    }

    void addWait(WaitKind kind, long lengthUs, @Nullable Traced waiter, Chain chain) {
        chain.add(kind, node.node, typeOf(waiter), objectOf(waiter), lengthUs);
    }

    private long usSince(long[] earlierNs, int slot) {
        return Math.max(0, spentNs[slot] - (slot < earlierNs.length ? earlierNs[slot] : 0)) / RunClock.NS_PER_US;
    }

    private int typeOf(@Nullable Traced object) {
        return object == null ? Chain.NOBODY : classes.get(placeOf(object.type())).number;
    }

    private int objectOf(@Nullable Traced object) {
        return object == null ? Chain.NOBODY : numberOf(object.id());
    }

    /** Only its own shard knows a child's name. */
    private int numberOf(long id) {
        return naming.isWired(id) ? (int) id : Chain.NOBODY;
    }

    private int placeOf(Class<?> type) {
        for (int place = 0; place < classes.size(); place++) {
            if (classes.get(place).type == type) {
                return place;
            }
        }
        classes.add(new Occupant(type, naming.numberOf(type)));
        spentNs = Arrays.copyOf(spentNs, spentNs.length + 1);
        return classes.size() - 1;
    }
}
