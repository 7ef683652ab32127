package idem.engine.futures;

import idem.engine.wire.WordBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's dealings with others over futures: what it wants, who wants its own, and which of those are pinned. None
 * of this is checkpointed, since relays subscribe again whenever owners change, and pins are renewed in every epoch.
 */
public final class Subscriptions implements FutureTable.Listener {
    /** How long a relay may take before a pin gets the value directly, which would otherwise be a second copy. */
    private static final long OVERDUE_NS = 500_000_000;

    private static final long OVERDUE_NS_PER_WORD = 400;
    private static final int KEPT_CELL_BYTES = 200;

    private final int shard;
    private final Relay relay;
    private final LongSupplier nanoClock;

    private final Set<FutureName> newlyWanted = new LinkedHashSet<>();
    private final List<FutureName> satisfied = new ArrayList<>();
    private final Map<FutureName, Set<Integer>> subscribers = new HashMap<>();
    private final Map<Set<Integer>, List<Cell>> due = new LinkedHashMap<>();
    private final Map<FutureName, Integer> pinnedIn = new HashMap<>();

    private List<FutureName> keptAtCheckpoint = List.of();
    private List<FutureName> unknownAtCheckpoint = List.of();
    private long nowNs;
    private long activity;
    private long keptBytes;
    private long keptBytesAtCheckpoint;

    public Subscriptions(int shard, Relay relay, LongSupplier nanoClock) {
        this.shard = shard;
        this.relay = relay;
        this.nanoClock = nanoClock;
        nowNs = nanoClock.getAsLong();
    }

    @Override
    public void wanted(FutureName name) {
        newlyWanted.add(name);
    }

    @Override
    public void noLongerWanted(FutureName name) {
        activity++;
        if (!newlyWanted.remove(name)) {
            satisfied.add(name);
        }
    }

    @Override
    public void available(Cell cell) {
        activity++;
        cell.settledNs = nowNs;
        if (cell.escaped) {
            keptBytes += KEPT_CELL_BYTES + (cell.words == null ? 0 : (long) Integer.BYTES * cell.words.length);
        }
        Set<Integer> nodes = subscribers.isEmpty() ? null : subscribers.remove(cell.name());
        if (nodes != null) {
            due.computeIfAbsent(nodes, _ -> new ArrayList<>()).add(cell);
        }
    }

    /** Takes a node's subscription to one of this shard's futures. */
    public void subscribe(int node, FutureName name, FutureTable table) {
        Cell cell = table.settled(name);
        if (cell != null) {
            due.computeIfAbsent(Set.of(node), _ -> new ArrayList<>()).add(cell);
        } else {
            subscribers.computeIfAbsent(name, _ -> new TreeSet<>()).add(node);
        }
    }

    /** Keeps one of this shard's futures past the commit of {@code epoch}. */
    public void pin(FutureName name, int epoch) {
        pinnedIn.merge(name, epoch, Math::max);
    }

    /** Takes the news that a shard on {@code node} still lacks a future, and returns it if it should be sent directly. */
    public @Nullable Cell remind(int node, FutureName name, FutureTable table) {
        Cell cell = table.settled(name);
        if (cell == null) {
            subscribe(node, name, table);
            return null;
        }
        activity++;
        int[] words = cell.end().words;
        long patienceNs = OVERDUE_NS + (words == null ? 0 : OVERDUE_NS_PER_WORD * words.length);
        return nowNs - cell.settledNs > patienceNs ? cell : null;
    }

    /** Hands the relay what has come up since the last call. {@code checkpointed} is this shard's latest epoch. */
    public void flush(int checkpointed) {
        nowNs = nanoClock.getAsLong();
        if (!newlyWanted.isEmpty() || !satisfied.isEmpty()) {
            relay.changeWants(shard, satisfied, newlyWanted);
            newlyWanted.clear();
            satisfied.clear();
        }
        due.forEach((nodes, cells) -> {
            var writer = new CellWriter();
            cells.forEach(writer::add);
            var contents = new WordBuffer();
            boolean whole = writer.writeTo(contents).isEmpty();
            List<FutureName> names = cells.stream().map(Cell::name).toList();
            relay.spread(Parcel.of(names, whole ? Parcel.FOR_EVER : checkpointed, contents), List.copyOf(nodes));
        });
        due.clear();
    }

    /** Notes what the commit of the checkpoint now being taken could make it safe to forget. */
    public void checkpoint(FutureTable table) {
        keptAtCheckpoint = table.keptForOthers();
        unknownAtCheckpoint =
                subscribers.keySet().stream().filter(name -> !table.has(name)).toList();
        keptBytesAtCheckpoint = keptBytes;
    }

    /** Forgets what nobody pinned. No checkpoint of {@code epoch} lacks these values, so no replay will ask for them. */
    public void commit(int epoch, FutureTable table) {
        pinnedIn.values().removeIf(pinned -> pinned < epoch);
        keptAtCheckpoint.stream().filter(name -> !pinnedIn.containsKey(name)).forEach(table::forget);
        unknownAtCheckpoint.stream()
                .filter(name -> !pinnedIn.containsKey(name) && !table.has(name))
                .forEach(subscribers::remove);
        keptAtCheckpoint = List.of();
        unknownAtCheckpoint = List.of();
        keptBytes -= keptBytesAtCheckpoint;
    }

    public long activity() {
        return activity;
    }

    /** Estimates the memory that the next commit will free. */
    public long backlogBytes() {
        return keptBytes;
    }
}
