package idem.testkit.simulation;

import idem.engine.run.RunCommand;
import idem.engine.run.SavedResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The simulated machines and all that joins them, with one run submitted. */
final class Cluster {
    final Timeline timeline = new Timeline();
    final Coverage coverage = new Coverage();
    final Dice dice;
    final Conditions conditions;
    final Layout layout;

    /** Null unless stretches of the run are to be replayed. */
    @Nullable
    StretchReplays replays;

    /** Null unless the run remembers and reuses tasks. */
    final @Nullable Caches caches;

    /** Null unless it skips unchanged objects too. */
    final @Nullable Records records;

    final Wires wires;

    /** The packets for hosts that a test wants lost. */
    Predicate<byte[]> lost = _ -> false;

    /** The nodes that a test wants to miss every view. */
    final List<Node> deafToViews = new ArrayList<>();

    /** The results that a test wants the leader to find too few copies of. */
    Predicate<SavedResult> lacksCopies = _ -> false;

    /** Has the committed work seem to have taken so long, which would be slow to simulate. */
    long leastRanMs;

    final Storage storage;
    final ControlLog log;
    final List<Machine> machines = new ArrayList<>();
    /** Every node that there has been, by number. */
    final List<Node> nodes = new ArrayList<>();
    /** Healthy nodes that the failure detector is for now wrong about. */
    final List<Node> slandered = new ArrayList<>();
    /** When any leader last held a node to be lost, by its number. */
    final Map<Integer, Long> suspectedNs = new HashMap<>();

    /** When each change of owners was proposed. One may wait in the log for long. */
    final IdentityHashMap<RunCommand, Long> proposedNs = new IdentityHashMap<>();

    /** Whether no blob is written to a {@link #slandered} node, as when the suspicion has reached every real store. */
    boolean shunsSlandered;

    /** Whether a worker that is woken gets the core at once, before whoever woke it goes on. */
    boolean eager;

    /** What befalls a worker when it next reads its clock, if anything does. */
    @Nullable
    Consumer<Node> midSlice;

    /** Null if every machine is well. */
    @Nullable
    Sickness sickness;

    private int disks;

    Cluster(Subject subject, Conditions conditions, Dice dice, @Nullable Caches caches) {
        this.caches = caches;
        this.dice = dice;
        this.conditions = conditions;
        records = caches == null ? null : caches.records;
        layout = records == null
                ? subject.inShards(conditions.shards())
                : records.layoutOf(subject, conditions.shards());
        wires = new Wires(timeline, dice, conditions.latencyNs());
        storage = new Storage(this);
        while (machines.size() < conditions.machines()) {
            addMachine();
        }
        log = new ControlLog(this, records == null ? layout.submitTo(storage) : records.submit(layout, storage));
        machines.forEach(this::boot);
        log.watch();
        storage.repair();
    }

    Machine addMachine() {
        machines.add(new Machine(machines.size(), new Disk(disks++)));
        return machines.getLast();
    }

    /** Returns how many times as long as usual everything takes on a machine just now. */
    int slowdownOf(Machine machine) {
        return sickness == null ? 1 : sickness.slowdown(machine.index);
    }

    List<Node> running() {
        return nodes.stream().filter(node -> !node.isDead()).toList();
    }

    void boot(Machine machine) {
        if (machine.node == null) {
            machine.node = new Node(nodes.size(), machine, this);
            nodes.add(machine.node);
        }
    }

    void crash(Machine machine) {
        if (machine.node != null) {
            machine.node.kill();
            machine.node = null;
            machine.disk.losePower();
        }
    }

    /** Takes the copy of a machine's disk that {@link #spoilDisk} may later go back to. */
    void backUp(Machine machine) {
        machine.disk.backUp();
        log.voterOn(machine).ifPresent(Voter::backUp);
    }

    /** Empties the disk of a machine that is down, or puts its backup in its place, if the cluster can bear that. */
    void spoilDisk(Machine machine, boolean empty) {
        Optional<Voter> voter = log.voterOn(machine);
        if (!storage.canSpare(machine.disk)
                || (voter.isPresent()
                        && log.voters.stream().filter(Voter::mayVote).count() <= log.majority())) {
            return;
        }
        coverage.count(empty ? "disks wiped" : "disks reverted");
        if (empty) {
            machine.disk = new Disk(disks++);
        } else {
            machine.disk.revertToBackup();
        }
        voter.ifPresent(stale -> stale.forget(empty));
    }
}
