package idem.engine.trace;

import static idem.engine.trace.RunClock.NS_PER_US;

import java.lang.System.Logger.Level;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Logs how far one node's objects have got, and what its workers did meanwhile. The critical path shows only the node that was last, and this
 * shows the others. It is thread-safe, and exists only if its logger takes {@code TRACE}.
 *
 * <p>A line comes every two seconds, with entries such as these. Times are microseconds, and an event's is that before the line.
 *
 * <pre>
 * keys Book 100 200 1500     the last object of that class to go from key 100 to 200, by a mark or in its merge
 * value 7 3 900              the value of the future numbered 3 of object 7 came
 * spent running:Book 40000   workers did that, since the last line
 * spent value:Policy 25000   workers were idle, until a value woke an object of that class; or requests did
 * </pre>
 */
public final class Timeline {
    public static final long NO_KEY = Long.MIN_VALUE;

    private static final System.Logger LOG = System.getLogger(Timeline.class.getName());
    private static final long LINE_GAP_NS = 2_000_000_000;

    /** In one line. A program may have millions of keys or futures. */
    private static final int MOST_EVENTS = 2000;

    private final int cores;
    private final LongSupplier nanoClock;
    private final Consumer<String> lines;
    private final Map<Event, Long> eventsNs = new LinkedHashMap<>();
    private final Map<String, Long> spentNs = new LinkedHashMap<>();
    private long writtenNs;
    private long wokenNs;
    private long busySinceWokenNs;

    /** An entry of the first two kinds. */
    record Event(String subject, long first, long second) {}

    Timeline(int cores, LongSupplier nanoClock, Consumer<String> lines) {
        this.cores = cores;
        this.nanoClock = nanoClock;
        this.lines = lines;
        writtenNs = nanoClock.getAsLong();
        wokenNs = writtenNs;
    }

    public static @Nullable Timeline ifLogged(int cores, LongSupplier nanoClock) {
        return LOG.isLoggable(Level.TRACE) ? new Timeline(cores, nanoClock, line -> LOG.log(Level.TRACE, line)) : null;
    }

    public synchronized void valueCame(long caller, long number, long nowNs) {
        if (eventsNs.size() < MOST_EVENTS) {
            eventsNs.putIfAbsent(new Event("value", caller, number), nowNs);
        }
    }

    /** Writes a line, if one is due. */
    public synchronized void tick() {
        if (nanoClock.getAsLong() - writtenNs >= LINE_GAP_NS) {
            write();
        }
    }

    public synchronized void write() {
        writtenNs = nanoClock.getAsLong();
        var line = new StringBuilder("timeline");
        eventsNs.forEach((event, ns) -> line.append(", ")
                .append(event.subject)
                .append(' ')
                .append(event.first)
                .append(' ')
                .append(event.second)
                .append(' ')
                .append((writtenNs - ns) / NS_PER_US));
        spentNs.forEach(
                (what, ns) -> line.append(", spent ").append(what).append(' ').append(ns / NS_PER_US));
        eventsNs.clear();
        spentNs.clear();
        lines.accept(line.toString());
    }

    synchronized void happened(Event event, long nowNs) {
        if (eventsNs.size() < MOST_EVENTS) {
            eventsNs.put(event, nowNs);
        }
    }

    synchronized void worked(String what, long ns) {
        spentNs.merge(what, ns, Long::sum);
        busySinceWokenNs += ns;
    }

    /** Puts the workers' idle time since the last call down to {@code what}. A slice counts once it has ended, so the sums even out only over many. */
    synchronized void woken(String what, long nowNs) {
        spentNs.merge(what, cores * (nowNs - wokenNs) - busySinceWokenNs, Long::sum);
        wokenNs = nowNs;
        busySinceWokenNs = 0;
    }
}
