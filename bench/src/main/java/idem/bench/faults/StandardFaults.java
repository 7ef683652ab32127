package idem.bench.faults;

import idem.bench.jobs.Job;
import idem.cluster.local.LocalNode;
import idem.cluster.transport.Faults;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The standard faults of {@code docs/catloss.md}, but for the dropping of unsynced writes: see {@link Fault#KILL}. */
public record StandardFaults(Job job, long seed) implements Schedule {
    /** Half of the round trip, and of its jitter, each way. */
    public static final Faults LINKS = Faults.NONE.withDelay(Duration.ofMillis(1), Duration.ofNanos(1_500_000));

    private static final Duration INTERVAL = Duration.ofSeconds(10);

    @Override
    public void play(Saboteur saboteur) throws IOException, InterruptedException {
        // The layout is fetched now, so that the first fault is not late.
        saboteur.running(job.busyObject());
        if (!saboteur.history().awaitSaved(_ -> true)) {
            return;
        }
        Random random = new Random(seed);
        long firstNs = System.nanoTime();
        for (int n = 0; saboteur.sleep(INTERVAL.multipliedBy(n).minusNanos(System.nanoTime() - firstNs)); n++) {
            List<LocalNode> awake = saboteur.awake(random);
            int tenth = Math.max(1, saboteur.nodes().size() / 10);
            switch (n % 6) {
                case 0 -> strikeOwner(saboteur, Fault.WIPE, job.busyObject(), Duration.ofSeconds(20));
                case 1 -> saboteur.strike(Fault.PAUSE, "a node", first(1, awake), Duration.ofSeconds(15));
                case 2 -> saboteur.strike(Fault.KILL, "the leader", saboteur.leader(), Duration.ofSeconds(10));
                case 3 -> {
                    List<LocalNode> victims = first(tenth, withMinority(awake, saboteur.voters()));
                    saboteur.strike(Fault.CUT, "a tenth", victims, Duration.ofSeconds(8));
                }
                case 4 -> strikeOwner(saboteur, Fault.KILL, job.publisher(), Duration.ofSeconds(10));
                default -> saboteur.strike(Fault.RESET, "a tenth", first(tenth, awake), Duration.ZERO);
            }
        }
    }

    private static void strikeOwner(Saboteur saboteur, Fault fault, String object, Duration lasting)
            throws IOException, InterruptedException {
        saboteur.strike(fault, "the node of " + object, saboteur.running(object), lasting);
    }

    /** Puts the largest minority of the voters first, and leaves out the other voters. */
    private static List<LocalNode> withMinority(List<LocalNode> nodes, List<LocalNode> voters) {
        return Stream.concat(
                        nodes.stream().filter(voters::contains).limit((voters.size() - 1) / 2),
                        nodes.stream().filter(node -> !voters.contains(node)))
                .toList();
    }

    private static List<LocalNode> first(int count, List<LocalNode> nodes) {
        return nodes.stream().limit(count).toList();
    }
}
