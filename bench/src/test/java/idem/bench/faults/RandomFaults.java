package idem.bench.faults;

import idem.bench.jobs.Job;
import idem.cluster.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Rounds of up to three overlapping faults, each round starting while the cluster recovers from the last. A seed fixes
 * the faults, their lengths and the way their victims are chosen, but not how the processes interleave.
 *
 * <p>A saved result may be on only two disks, so a round harms at most one, and time for repair follows it. Otherwise
 * anything goes, including the loss of the control group's majority and the death of every node at once.
 */
public record RandomFaults(Job job, long seed, int rounds) implements Schedule {
    private static final List<Fault> KINDS = List.of(Fault.values());
    private static final int MOST_AT_ONCE = 3;
    private static final Duration REPAIR = Duration.ofSeconds(3);

    @Override
    public void play(Saboteur saboteur) throws IOException, InterruptedException {
        // The first draws of java.util.Random are alike for neighbouring seeds.
        Random random = Random.from(new SplittableRandom(seed));
        for (int round = 0; round < rounds && saboteur.sleep(upTo(2_000, random)); round++) {
            boolean harmedDisk = false;
            for (int left = 1 + random.nextInt(MOST_AT_ONCE); left > 0; left--) {
                Fault fault = KINDS.get(random.nextInt(KINDS.size()));
                strike(saboteur, harmedDisk && fault.harmsDisk() ? Fault.KILL : fault, random);
                harmedDisk |= fault.harmsDisk();
                saboteur.sleep(upTo(1_500, random));
            }
            saboteur.awaitUndone();
            if (harmedDisk) {
                saboteur.awaitSettled();
                saboteur.sleep(REPAIR);
            }
        }
    }

    private void strike(Saboteur saboteur, Fault fault, Random random) throws IOException, InterruptedException {
        List<LocalNode> all = new ArrayList<>(saboteur.nodes());
        Collections.shuffle(all, random);
        int several = 1 + random.nextInt(Math.max(1, all.size() / 2));
        Duration lasting = upTo(5_000, random);
        Duration diskAge = upTo(3_000, random);
        int choice = random.nextInt(fault.harmsDisk() ? 4 : fault == Fault.KILL ? 7 : 6);
        Victims victims = switch (choice) {
            case 0 -> new Victims("a node", all.subList(0, 1));
            case 1 -> new Victims("the leader", saboteur.leader());
            case 2 -> new Victims("the node of " + job.busyObject(), saboteur.running(job.busyObject()));
            case 3 -> new Victims("the node of " + job.publisher(), saboteur.running(job.publisher()));
            case 4, 5 -> new Victims("several nodes", all.subList(0, several));
            default -> new Victims("every node", all);
        };
        if (fault == Fault.OLD_DISK && !victims.nodes().isEmpty()) {
            saboteur.copyDisk(victims.nodes().getFirst());
            saboteur.sleep(diskAge);
        }
        saboteur.strike(fault, victims.who(), victims.nodes(), lasting);
    }

    private static Duration upTo(int millis, Random random) {
        return Duration.ofMillis(random.nextInt(millis));
    }

    private record Victims(String who, List<LocalNode> nodes) {}
}
