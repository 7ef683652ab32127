package idem.testkit.simulation;

import java.util.PriorityQueue;

/** Virtual time, and the events that are due. */
public final class Timeline {
    public static final long MS = 1_000_000;
    public static final long SECOND = 1000 * MS;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNs;
    private long scheduled;
    private long trace;

    private record Event(long dueNs, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return dueNs != other.dueNs ? Long.compare(dueNs, other.dueNs) : Long.compare(number, other.number);
        }
    }

    public long nowNs() {
        return nowNs;
    }

    public void after(long delayNs, Runnable action) {
        events.add(new Event(nowNs + delayNs, scheduled++, action));
    }

    public void step() {
        Event event = events.remove();
        nowNs = event.dueNs();
        witness(nowNs);
        event.action().run();
    }

    /** Adds a fact to the trace. */
    public void witness(long fact) {
        trace = Long.rotateLeft((trace ^ fact) * 0x9E3779B97F4A7C15L, 29);
    }

    /** Returns a hash of the time of every event and the bytes of every packet so far. */
    public long trace() {
        return trace;
    }
}
