package idem.bench.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The events of one run, in the order in which they were known. It is thread-safe. */
public final class History {
    private final LongSupplier nanoClock;
    private final long startNs;
    private final List<Entry> entries = new ArrayList<>();

    /** An event, and how long after the start of the history it was known. */
    public record Entry(long atNs, Event event) {
        public double seconds() {
            return atNs / 1e9;
        }
    }

    public History(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.startNs = nanoClock.getAsLong();
    }

    public long nowNs() {
        return nanoClock.getAsLong() - startNs;
    }

    public synchronized void add(Event event) {
        entries.add(new Entry(nowNs(), event));
        notifyAll();
    }

    public synchronized List<Entry> entries() {
        return List.copyOf(entries);
    }

    public <E extends Event> List<E> all(Class<E> kind) {
        return entries().stream()
                .map(Entry::event)
                .filter(kind::isInstance)
                .map(kind::cast)
                .toList();
    }

    /** Waits until a result that is {@code wanted} has been saved. Returns false if the run ends first. */
    public synchronized boolean awaitSaved(Predicate<String> wanted) throws InterruptedException {
        for (int next = 0; ; next++) {
            while (next == entries.size()) {
                wait();
            }
            Event event = entries.get(next).event();
            if (event instanceof Event.Ended) {
                return false;
            }
            if (event instanceof Event.Saved(Event.Named result) && wanted.test(result.name())) {
                return true;
            }
        }
    }

    /** Returns the saved results, the faults and their ends, as CSV. */
    public String timeline() {
        StringBuilder csv = new StringBuilder("seconds,event,results,detail\n");
        int saved = 0;
        for (Entry entry : entries()) {
            String row = switch (entry.event()) {
                case Event.Accepted(long run) -> "accepted," + saved + ",run " + run;
                case Event.Saved(Event.Named result) -> "saved," + ++saved + "," + result.name();
                case Event.Struck(String fault) -> "fault," + saved + ",\"" + fault + "\"";
                case Event.Healed(String fault) -> "healed," + saved + ",\"" + fault + "\"";
                case Event.Ended ended -> "ended," + saved + "," + ended.phase();
                default -> "";
            };
            if (!row.isEmpty()) {
                csv.append(String.format(Locale.ROOT, "%.3f,%s\n", entry.seconds(), row));
            }
        }
        return csv.toString();
    }
}
