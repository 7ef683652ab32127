package idem.testkit.simulation;

import idem.engine.run.RunState;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A model of the control group: Raft's rules for what is committed and who may lead, with each election as one step. A
 * deposed leader lives on for a while, and what it appended may or may not be committed by its successor.
 */
final class ControlLog {
    private static final long ELECTION_NS = 600 * Timeline.MS;

    final List<Voter> voters;
    private final Cluster cluster;
    private Entry committed;
    private @Nullable Leader leader;
    private int term;
    private Consumer<Entry> observer = _ -> {};

    ControlLog(Cluster cluster, RunState submitted) {
        this.cluster = cluster;
        committed = Entry.first(submitted);
        int machines = cluster.machines.size();
        voters = cluster.machines.stream()
                .limit(machines >= 5 ? 5 : machines >= 3 ? 3 : 1)
                .map(machine -> new Voter(machine, committed))
                .toList();
    }

    /** Returns the state that a client of the latest leader to commit anything would see. */
    RunState state() {
        return committed.state;
    }

    /** Returns the leader of the latest term, which may be dead or cut off. */
    @Nullable
    Leader leader() {
        return leader;
    }

    int majority() {
        return voters.size() / 2 + 1;
    }

    Optional<Voter> voterOn(Machine machine) {
        return voters.stream().filter(voter -> voter.machine.equals(machine)).findFirst();
    }

    /** Shows {@code next} each entry as it is committed. */
    void observe(Consumer<Entry> next) {
        observer = next;
    }

    void commit(Entry entry) {
        if (entry.isLaterThan(committed)) {
            for (Entry next : entry.since(Math.min(committed.index, entry.index - 1))) {
                committed = next;
                observer.accept(next);
            }
        }
    }

    /** Holds an election whenever the leader can't be heard by a majority. */
    void watch() {
        if (leader == null
                || !leader.isInOffice()
                || electorate(leader.node.machine).size() < majority()) {
            elect();
        }
        cluster.timeline.after(cluster.dice.upTo(ELECTION_NS), this::watch);
    }

    /** Lets one voter stand, and makes it the leader if a majority has no later log. */
    void elect() {
        Voter candidate = cluster.dice.pick(voters);
        Node node = candidate.machine.node;
        List<Voter> backers = electorate(candidate.machine).stream()
                .filter(voter -> !voter.last.isLaterThan(candidate.last))
                .toList();
        if (node != null && backers.contains(candidate) && backers.size() >= majority()) {
            term++;
            backers.forEach(voter -> voter.term = term);
            leader = new Leader(node, candidate, cluster);
            leader.takeOffice();
        }
    }

    private List<Voter> electorate(Machine candidate) {
        return voters.stream()
                .filter(voter ->
                        voter.mayVote() && candidate.isResponsive() && cluster.wires.canAsk(candidate, voter.machine))
                .toList();
    }
}
