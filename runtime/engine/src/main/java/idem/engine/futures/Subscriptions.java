package idem.engine.futures;

import idem.engine.run.Taint;
import idem.engine.trace.Cause;
import idem.engine.trace.Tracer;
import idem.engine.wire.WordCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's dealings with others over futures: what it wants, who wants its own, and which of those are pinned. None
 * of this is checkpointed, since relays subscribe again whenever owners change, and pins are renewed in every epoch.
 *
 * <p>A home must pin the values that its own lead to before it knows whether anybody pins those. So such pins are
 * <em>indirect</em>, and it withdraws them if the commit lets it forget its own. The other home then forgets what it would have
 * at the commit, had it known, and so on down a dead chain. That ends with a home's next checkpoint, whose pins take over.
 */
public final class Subscriptions implements FutureTable.Listener {
    /** How long a relay may take before a pin gets the value directly, which would otherwise be a second copy. */
    private static final long OVERDUE_NS = 500_000_000;

    /** Each withdrawal has a home look at all that it keeps, so a long chain must not go all at once. */
    private static final long VISITS_PER_COMMIT = 1 << 17;

    private static final long OVERDUE_NS_PER_WORD = 400;
    private static final int KEPT_CELL_BYTES = 200;

    private final int shard;
    private final ValueBatch.Origin origin;
    private final Taint taint;
    private final Relay relay;
    private final Tracer tracer;
    private final LongSupplier nanoClock;
    private final BooleanSupplier dismissed;

    private final Set<FutureName> newlyWanted = new LinkedHashSet<>();
    private final List<FutureName> satisfied = new ArrayList<>();
    private final Map<FutureName, Set<Integer>> subscribers = new HashMap<>();
    private final Map<Set<Integer>, List<Cell>> due = new LinkedHashMap<>();
    private final Map<Set<Integer>, @Nullable Cause> dueBecause = new HashMap<>();
    private final Map<FutureName, SubscriberTree> audiences = new HashMap<>();
    private final Map<FutureName, Integer> pinnedIn = new HashMap<>();

    /** For each future, the shards that have pinned it indirectly, and the latest epoch in which each did. */
    private final Map<FutureName, Map<Integer, Integer>> indirectlyPinned = new HashMap<>();

    /** This shard's indirect pins of its latest checkpoint, but for those that it has withdrawn. */
    private final Set<FutureName> withdrawable = new HashSet<>();

    /** For each future whose value batch came too late, those that it mentioned, and the epoch after which they are pinned. */
    private final Map<FutureName, Map<FutureName, Integer>> foreseen = new LinkedHashMap<>();

    private List<FutureName> keptAtCheckpoint = List.of();
    private List<FutureName> unknownAtCheckpoint = List.of();

    /** What the commit of the latest checkpoint kept of those. It is empty until then. */
    private List<FutureName> keptAtCommit = List.of();

    private long visitsLeft;
    private boolean mayForgetMore;
    private boolean mayWithdraw;
    private long nowNs;
    private long activity;
    private long keptBytes;
    private long keptBytesAtCheckpoint;

    public Subscriptions(
            ValueBatch.Origin origin,
            Taint taint,
            Relay relay,
            Tracer tracer,
            LongSupplier nanoClock,
            BooleanSupplier dismissed) {
        this.origin = origin;
        shard = origin.shard();
        this.taint = taint;
        this.relay = relay;
        this.tracer = tracer;
        this.nanoClock = nanoClock;
        this.dismissed = dismissed;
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
    public void released(FutureName name) {
        relay.unless(dismissed, () -> relay.release(shard, name));
    }

    @Override
    public void kept(Cell cell) {
        keptBytes += KEPT_CELL_BYTES + cell.valueBytes();
    }

    @Override
    public void available(Cell cell) {
        activity++;
        cell.resolvedNs = nowNs;
        if (cell.escaped) {
            keptBytes += KEPT_CELL_BYTES + (cell.words == null ? 0 : (long) Integer.BYTES * cell.words.length);
        }
        Set<Integer> nodes = subscribers.isEmpty() ? null : subscribers.remove(cell.name());
        if (nodes != null) {
            if (cell.large) {
                nodes.forEach(node -> audienceOf(cell).admit(node, nowNs));
            }
            due.computeIfAbsent(nodes, _ -> new ArrayList<>()).add(cell);
            dueBecause.put(nodes, tracer.current());
        }
    }

    /** Takes a node's subscription to one of this shard's futures. */
    public void subscribe(int node, FutureName name, FutureTable table) {
        Cell cell = table.resolved(name);
        if (cell == null) {
            subscribers.computeIfAbsent(name, _ -> new TreeSet<>()).add(node);
            return;
        }
        OptionalInt parent = cell.large && !relay.isOn(node)
                ? audienceOf(cell).admit(node, nanoClock.getAsLong())
                : OptionalInt.empty();
        if (parent.isPresent() && relay.isOwner(parent.getAsInt())) {
            relay.refer(parent.getAsInt(), node, name);
        } else {
            due.computeIfAbsent(Set.of(node), _ -> new ArrayList<>()).add(cell);
        }
    }

    /** Opens a value batch, or asks for its futures again if it is too old. {@code checkpointed} is this shard's latest epoch. */
    public void receive(ValueBatch valueBatch, boolean fencedOff, int checkpointed, FutureTable table) {
        if (!fencedOff && (checkpointed <= valueBatch.goodUntil() || wasForeseen(valueBatch))) {
            taint.raiseTo(valueBatch.taint());
            Cell[] _ = table.absorb(new WordCursor(valueBatch.contents()), valueBatch.largeValue());
        } else {
            foresee(valueBatch, checkpointed);
            valueBatch.names().forEach(this::released);
            valueBatch.names().stream().filter(table::isWanted).forEach(this::wanted);
        }
        keptBytes += valueBatch.isLarge() ? relay.takeUnaccountedBytes() : 0;
    }

    /** Lists the futures that this shard must pin for the sake of value batches that are on their way again. */
    public List<FutureName> foreseen(FutureTable table) {
        foreseen.keySet().removeIf(name -> !table.isWanted(name));
        return foreseen.values().stream()
                .flatMap(names -> names.keySet().stream())
                .toList();
    }

    /** Keeps some of this shard's futures past the commit of an epoch. */
    public void pin(Pin pin) {
        pin.names().forEach(name -> pinnedIn.merge(name, pin.epoch(), Math::max));
    }

    public boolean isPinned(FutureName name, int epoch) {
        return pinnedIn.getOrDefault(name, 0) >= epoch
                || indirectlyPinned.getOrDefault(name, Map.of()).values().stream()
                        .anyMatch(pinned -> pinned >= epoch);
    }

    /** Hears of an indirect pin that this shard has sent for its latest checkpoint. */
    public void sentIndirect(Pin pin) {
        withdrawable.addAll(pin.names());
    }

    /** Forgets what others have withdrawn their pins from, and returns those of this shard's that it no longer needs. */
    public List<FutureName> withdraw(FutureTable table) {
        if (visitsLeft <= 0) {
            return List.of();
        }
        if (mayForgetMore && !keptAtCommit.isEmpty()) {
            forgetUnpinned(keptAtCommit, table);
        }
        if (!mayWithdraw) {
            return List.of();
        }
        mayWithdraw = false;
        Set<FutureName> needed = table.behind(keptAtCommit);
        List<FutureName> needless = new ArrayList<>();
        for (FutureName name : withdrawable) {
            if (!needed.contains(name) && table.unpin(name)) {
                needless.add(name);
            }
        }
        needless.forEach(withdrawable::remove);
        return needless;
    }

    /** Takes the pin of a shard on {@code node}, and returns the values that should be sent to that shard directly. */
    public List<Cell> take(Pin pin, int fromShard, int node, FutureTable table) {
        switch (pin.kind()) {
            case HELD, LACKING -> pin(pin);
            case INDIRECT ->
                pin.names()
                        .forEach(name -> indirectlyPinned
                                .computeIfAbsent(name, _ -> new HashMap<>(2))
                                .merge(fromShard, pin.epoch(), Math::max));
            case WITHDRAWN -> pin.names().forEach(name -> unpin(name, fromShard, pin.epoch(), table));
        }
        List<Cell> overdue = new ArrayList<>(0);
        for (FutureName name : pin.kind() == Pin.Kind.LACKING ? pin.names() : List.<FutureName>of()) {
            Cell cell = remind(node, name, table);
            if (cell != null) {
                overdue.add(cell);
                // The shard may speak for others on its node.
                subscribe(node, name, table);
            }
        }
        return overdue;
    }

    private void unpin(FutureName name, int fromShard, int epoch, FutureTable table) {
        Cell cell = table.resolved(name);
        Map<Integer, Integer> pins = indirectlyPinned.get(name);
        if (cell != null && pins != null && pins.remove(fromShard, epoch) && pins.isEmpty()) {
            indirectlyPinned.remove(name);
            mayForgetMore |= !pinnedIn.containsKey(name);
        }
    }

    /** Takes the news that a shard on {@code node} still lacks a future, and returns it if it should be sent directly. */
    private @Nullable Cell remind(int node, FutureName name, FutureTable table) {
        Cell cell = table.resolved(name);
        if (cell == null) {
            subscribe(node, name, table);
            return null;
        }
        activity++;
        int[] words = cell.words;
        long patienceNs = OVERDUE_NS + (words == null ? 0 : OVERDUE_NS_PER_WORD * words.length);
        if (!cell.large) {
            return nowNs - cell.resolvedNs > patienceNs ? cell : null;
        }
        // All the shards of a node may be lacking it, and one copy will do for them.
        if (!audienceOf(cell).wasServedSince(node, nanoClock.getAsLong() - patienceNs)) {
            subscribe(node, name, table);
        }
        return null;
    }

    /** Says whether there is anything to {@link #flush}. */
    public boolean hasNews() {
        return !newlyWanted.isEmpty() || !satisfied.isEmpty() || !due.isEmpty();
    }

    /** Hands the relay what has come up since the last call. {@code checkpointed} is this shard's latest epoch. */
    public void flush(int checkpointed, long atNs) {
        nowNs = atNs;
        if (!newlyWanted.isEmpty() || !satisfied.isEmpty()) {
            relay.unless(dismissed, () -> relay.changeWants(shard, checkpointed, satisfied, newlyWanted));
            newlyWanted.clear();
            satisfied.clear();
        }
        due.forEach(
                (nodes, cells) -> send(cells, List.copyOf(nodes), checkpointed, tracer.chainOf(dueBecause.get(nodes))));
        due.clear();
        dueBecause.clear();
    }

    /** Notes what the commit of the checkpoint now being taken could make it safe to forget. */
    public void checkpoint(FutureTable table) {
        keptAtCheckpoint = table.keptForOthers();
        keptAtCommit = List.of();
        mayWithdraw = false;
        withdrawable.clear();
        unknownAtCheckpoint =
                subscribers.keySet().stream().filter(name -> !table.has(name)).toList();
        keptBytesAtCheckpoint = keptBytes;
    }

    /** Forgets what nobody pinned. No checkpoint of {@code epoch} lacks these values, so no replay will ask for them. */
    public void commit(int epoch, FutureTable table) {
        pinnedIn.values().removeIf(pinned -> pinned < epoch);
        indirectlyPinned.values().forEach(pins -> pins.values().removeIf(pinned -> pinned < epoch));
        indirectlyPinned.values().removeIf(Map::isEmpty);
        forgetUnpinned(keptAtCheckpoint, table);
        visitsLeft = VISITS_PER_COMMIT;
        unknownAtCheckpoint.stream()
                .filter(name -> !isPinned(name, epoch) && !table.has(name))
                .forEach(subscribers::remove);
        audiences.keySet().removeIf(name -> !table.has(name));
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

    private void forgetUnpinned(List<FutureName> names, FutureTable table) {
        Set<FutureName> pinned = new HashSet<>(pinnedIn.keySet());
        pinned.addAll(indirectlyPinned.keySet());
        visitsLeft -= pinned.size() + names.size() + withdrawable.size();
        table.forget(names, pinned);
        keptAtCommit = names.stream().filter(table::has).toList();
        mayForgetMore = false;
        mayWithdraw = !withdrawable.isEmpty();
    }

    /** A large value may take longer to come than an epoch lasts, every time. A small one gets through in a batch. */
    private void foresee(ValueBatch late, int checkpointed) {
        if (late.isLarge()) {
            var pinnedAfter = foreseen.computeIfAbsent(late.names().getFirst(), _ -> new LinkedHashMap<>());
            late.lacking().forEach(name -> pinnedAfter.putIfAbsent(name, checkpointed));
        }
    }

    private boolean wasForeseen(ValueBatch valueBatch) {
        var pinnedAfter = valueBatch.isLarge() ? foreseen.get(valueBatch.names().getFirst()) : null;
        return pinnedAfter != null
                && valueBatch.lacking().stream()
                        .allMatch(
                                name -> pinnedAfter.getOrDefault(name, ValueBatch.FOR_EVER) <= valueBatch.goodUntil());
    }

    private void send(List<Cell> cells, List<Integer> nodes, int checkpointed, byte[] chain) {
        List<Cell> small = cells.stream().filter(cell -> !cell.large).toList();
        if (!small.isEmpty()) {
            relay.spread(ValueBatch.ofSmall(origin, taint.epoch(), small, checkpointed, chain), nodes);
        }
        cells.stream()
                .filter(cell -> cell.large)
                .distinct()
                .forEach(cell ->
                        relay.spread(ValueBatch.ofLarge(origin, taint.epoch(), cell, checkpointed, chain), nodes));
    }

    private SubscriberTree audienceOf(Cell cell) {
        return audiences.computeIfAbsent(cell.name(), _ -> new SubscriberTree());
    }
}
