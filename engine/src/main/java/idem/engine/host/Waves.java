package idem.engine.host;

import idem.engine.futures.Parcel;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Has a node finish the work that one value set off before the same shards start on that of the next.
 *
 * <p>Programs pipeline their phases with futures, so that one phase computes while the last one's results travel. If the
 * two share the cores instead, they end together, and the whole cluster then idles while both travel. A value is held
 * back only while every core has older work, and not for long, so this costs next to nothing where it doesn't help.
 */
final class Waves {
    private static final long MOST_HOLD_NS = 3_000_000_000L;

    private final int cores;
    private final LongSupplier nanoClock;
    private final Set<ShardRunner> working = new HashSet<>();
    private final Queue<Held> held = new ArrayDeque<>();

    private record Held(Parcel parcel, List<ShardRunner> runners, long sinceNs) {}

    Waves(int cores, LongSupplier nanoClock) {
        this.cores = cores;
        this.nanoClock = nanoClock;
    }

    synchronized void deliver(Parcel parcel, List<ShardRunner> runners, long nowNs) {
        var came = new Held(parcel, runners, nowNs);
        if (runners.size() > cores && runners.stream().anyMatch(working::contains) && working.size() >= cores) {
            held.add(came);
        } else {
            release(came);
        }
    }

    /** Hears that a shard has run out of things to do. */
    synchronized void quiet(ShardRunner runner) {
        if (working.remove(runner)) {
            advance();
        }
    }

    /** Lets through whatever need not wait any longer. */
    synchronized void advance() {
        while (!held.isEmpty()
                && (working.size() < cores
                        || nanoClock.getAsLong() - held.element().sinceNs() > MOST_HOLD_NS)) {
            release(held.remove());
        }
    }

    private void release(Held value) {
        List<ShardRunner> runners = value.runners();
        if (runners.size() > cores) {
            working.clear();
            // One that has left while the value was held would never be heard of again.
            runners.stream().filter(runner -> !runner.isDismissed()).forEach(working::add);
        }
        runners.forEach(runner -> runner.send(shard -> shard.receive(value.parcel(), value.sinceNs())));
    }
}
