package idem.engine.trace;

import static idem.engine.trace.RunClock.NS_PER_US;

import idem.engine.errors.Errors;
import idem.engine.ports.Transit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One shard's part in the trace. After an error it only keeps the time, and the shard's results are untraced. */
public final class Tracer {
    /** A path through the overlay has so many hops at most, and a batch may linger at each. */
    private static final int HOPS = 2;

    private final NodeTrace node;
    private final RunClock clock;
    private final Naming naming;
    private final ShardOrigin birth;
    private final Supplier<@Nullable Traced> latest;
    private final TimeSheet sheet;
    private final Cause born;
    private final @Nullable ShardTimeline timeline;

    /**
     * By slot, what last woke each object, or null if it has not had to wait since the shard was born. In a field of the object, each
     * would dirty a card of its own for the garbage collector.
     */
    private @Nullable Cause[] causes = {};

    /** What is being taken in, if it has a chain. It becomes a cause only if it wakes somebody. */
    private @Nullable Arrival arrival;

    private @Nullable Cause arrived;
    private Transit transit = Transit.NONE;
    private long lookedNs;
    private boolean isOff;

    /** Makes a tracer for a shard that is about to be built. {@code latest} gives the object that runs or ran last. */
    public Tracer(NodeTrace node, Naming naming, ShardOrigin birth, Supplier<@Nullable Traced> latest) {
        this.node = node;
        this.naming = naming;
        this.birth = birth;
        this.latest = latest;
        clock = node.clock();
        lookedNs = clock.localNs();
        sheet = new TimeSheet(node, naming, lookedNs);
        born = new Cause(sheet, null);
        timeline = node.timeline == null ? null : new ShardTimeline(node.timeline);
    }

    /** Hears what the shard's time goes on from now. One that has nothing to do is said to wait for a future. */
    public void begin(WaitKind next, long nowNs) {
        lookedNs = nowNs;
        if (isOff) {
            return;
        }
        try {
            if (timeline != null) {
                timeline.did(sheet.doing(), nowNs - sheet.lookedNs(), latest.get(), next, nowNs);
            }
            sheet.look(nowNs, latest.get(), next);
        } catch (RuntimeException e) {
            switchOff(e);
        }
    }

    /** Hears, as an object's turn ends, of the last key that it marked or merged. */
    public void reached(Traced object, long key) {
        if (timeline != null && !isOff) {
            try {
                timeline.reached(object, key);
            } catch (RuntimeException e) {
                switchOff(e);
            }
        }
    }

    public void begin(WaitKind next) {
        begin(next, clock.localNs());
    }

    /** Returns the last time that it was told. */
    public long lookedNs() {
        return lookedNs;
    }

    public void sample() {
        sample(clock.localNs());
    }

    /** Takes a sample of what is running. */
    public void sample(long nowNs) {
        begin(sheet.doing(), nowNs);
    }

    /** Hears how the batch that is about to be taken in has travelled. */
    public void expect(Transit next) {
        transit = next;
    }

    /** Puts whatever is woken from now until {@link #tookIn} down to an arrival. */
    public void takeIn(Arrival next) {
        arrival = next.chain().length == 0 ? null : next;
    }

    public void tookIn() {
        arrival = null;
        arrived = null;
    }

    /** Hears that what an object waited for has come. */
    public void woke(Traced object) {
        Cause now = current();
        if (now == null) {
            return;
        }
        try {
            if (timeline != null && now.waiter == null && now.arrival != null) {
                timeline.woke(object, now.arrival, now.sinceNs);
            }
            setCause(object, now);
            now.waiter = now.waiter == null ? object : now.waiter;
        } catch (RuntimeException e) {
            switchOff(e);
        }
    }

    /** Returns the cause of what is happening now, or null if the shard is doing it of its own accord. */
    public @Nullable Cause current() {
        if (isOff) {
            return null;
        }
        try {
            if (sheet.doing() == WaitKind.RUNNING) {
                return causeOf(latest.get());
            }
            if (arrived == null && arrival != null) {
                arrived = new Cause(sheet, arrival);
                arrived.transit = transit;
            }
            return arrived;
        } catch (RuntimeException e) {
            switchOff(e);
            return null;
        }
    }

    /** Returns the chain for a message that is leaving because of {@code cause}. */
    public byte[] chainOf(@Nullable Cause cause) {
        if (cause == null || isOff) {
            return Arrival.NO_CHAIN;
        }
        if (cause.sent.length == 0 || cause.sentNs != sheet.lookedNs()) {
            try {
                cause.sent = untilNow(cause).encode();
            } catch (RuntimeException e) {
                switchOff(e);
                return Arrival.NO_CHAIN;
            }
            cause.sentNs = sheet.lookedNs();
        }
        return cause.sent;
    }

    /** Ends the running object's chain at a result, and starts another there. */
    public ResultTrace published(String name) {
        sample();
        if (!isOff) {
            try {
                return endChainAt(name);
            } catch (RuntimeException e) {
                switchOff(e);
            }
        }
        long nowUs = clock.toUs(lookedNs);
        return new ResultTrace(
                name, WaitKind.UNTRACED, Span.NO_NODE, nowUs, List.of(), Map.of(), node.node, nowUs, nowUs);
    }

    /** Some calls come from under the program's frames, where the error would pass for the program's own. */
    private void switchOff(RuntimeException error) {
        isOff = true;
        Errors.report("the tracing of a shard", error);
    }

    private ResultTrace endChainAt(String name) {
        Traced publisher = latest.get();
        Chain chain = untilNow(causeOf(publisher));
        if (publisher != null) {
            var next = new Cause(sheet, null);
            next.waiter = publisher;
            next.chain = new Chain(WaitKind.UNTRACED, Span.NO_NODE, chain.endUs());
            setCause(publisher, next);
        }
        return chain.endAt(name, naming);
    }

    private Cause causeOf(@Nullable Traced object) {
        Cause cause = object == null || object.slot() >= causes.length ? null : causes[object.slot()];
        return cause == null ? born : cause;
    }

    private void setCause(Traced object, Cause cause) {
        int slot = object.slot();
        if (slot >= causes.length) {
            causes = Arrays.copyOf(causes, 2 * slot + 1);
        }
        causes[slot] = cause;
    }

    private Chain untilNow(Cause cause) {
        if (cause.chain == null && cause.arrival != null) {
            cause.chain = follow(cause.arrival, cause.transit, cause.sinceNs, cause.waiter);
        }
        Chain chain;
        if (cause.chain == null) {
            chain = sinceBirth();
        } else {
            chain = cause.chain.copy();
            sheet.addSince(cause.reading, WaitKind.RUNNING, WaitKind.FUTURE, cause.waiter, chain);
        }
        chain.maker = node.node;
        return chain;
    }

    /** It is never kept, since a node that has just started learns the time only from its first packets. */
    private Chain sinceBirth() {
        var chain = new Chain(birth.after(), birth.formerNode(), clock.toUs(birth.assignedNs()));
        sheet.addWait(WaitKind.FETCH, (born.sinceNs - birth.assignedNs()) / NS_PER_US, latest.get(), chain);
        boolean first = birth.after() == WaitKind.START;
        sheet.addSince(
                born.reading,
                first ? WaitKind.RUNNING : WaitKind.REPLAY,
                first ? WaitKind.START : WaitKind.REPLAY,
                latest.get(),
                chain);
        return chain;
    }

    /** Extends the chain that came until it was taken in. Returns null if it is older than this shard. */
    private @Nullable Chain follow(Arrival came, Transit stages, long takenNs, @Nullable Traced waiter) {
        Chain chain = Chain.decode(came.chain());
        // It may have come while earlier events were being taken in, whose time is on the sheet already.
        long arrivedNs = takenNs - Math.max(0, takenNs - came.arrivedNs());
        clock.wasAtLeast(chain.endUs(), came.arrivedNs());
        if (chain.endUs() < clock.toUs(birth.assignedNs())) {
            return null;
        }
        long arrivedUs = clock.toUs(arrivedNs);
        int from = chain.maker;
        if (came.fromNode() != Span.NO_NODE && came.fromNode() != from) {
            // It is from the log in a checkpoint, whose new owner has just sent it again.
            chain = new Chain(WaitKind.FAILOVER, from, arrivedUs);
        }
        chain.addHop(WaitKind.SENDING, from, node.node, Math.min(came.sentUs(), arrivedUs) - chain.endUs());
        if (came.fromNode() != Span.NO_NODE) {
            addStages(chain, from, came.lingerNs(), stages, arrivedUs);
        }
        chain.addHop(WaitKind.NETWORK, from, node.node, arrivedUs - chain.endUs());
        long checkpointNs = node.checkpointNsIn(arrivedNs, takenNs);
        sheet.addWait(WaitKind.CHECKPOINT, checkpointNs / NS_PER_US, waiter, chain);
        sheet.addWait(WaitKind.CORE, clock.toUs(takenNs) - chain.endUs(), waiter, chain);
        return chain;
    }

    /** Adds a batch's way but for its last leg. One that may linger waits in queues by design, so its stages are not told apart. */
    private void addStages(Chain chain, int from, long lingerNs, Transit stages, long arrivedUs) {
        ObjLongConsumer<WaitKind> add =
                (kind, lengthUs) -> chain.addHop(kind, from, node.node, Math.min(lengthUs, arrivedUs - chain.endUs()));
        if (lingerNs > 0) {
            add.accept(WaitKind.LINGER, HOPS * lingerNs / NS_PER_US);
        } else {
            add.accept(WaitKind.QUEUED, stages.queuedUs());
            add.accept(WaitKind.APPROACH, stages.approachUs());
            add.accept(WaitKind.FORWARDING, stages.forwardingUs());
        }
    }
}
