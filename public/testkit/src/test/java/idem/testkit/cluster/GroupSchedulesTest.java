package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.fail;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random schedules of {@link GroupFaults}, on clusters founded with one to five nodes. The property {@code idem.schedules}
 * makes a longer search, and {@code idem.skip} names the first seed.
 */
class GroupSchedulesTest {
    private static final int SCHEDULES = Integer.getInteger("idem.schedules", 60);
    private static final int THREADS = Math.min(6, Runtime.getRuntime().availableProcessors());
    private static final long PATIENCE_NS = seconds(400);
    private static final double USUAL_FAULT_S = 10;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thereIsOneHistoryAndInTheEndALeader(boolean harsh) {
        search(
                harsh,
                USUAL_FAULT_S,
                harsh ? GroupSchedulesTest::strikeHarshlyForGood : GroupSchedulesTest::strikeForGood);
    }

    @Test
    void inTheEndABareMajorityMayRestart() {
        search(true, USUAL_FAULT_S, GroupSchedulesTest::restartABareMajority);
    }

    /** Voters then often return after their cached hard state has lapsed, on sound disks or stale ones. */
    @Test
    void faultsMayOutlastTheLeases() {
        search(true, 120, GroupSchedulesTest::returnAsAnotherDies);
    }

    @Test
    void aMajorityGoesOnWithoutVotersThatAreGone() {
        search(false, USUAL_FAULT_S, GroupSchedulesTest::giveUpAMinority);
    }

    private static void search(boolean harsh, double longestS, Consumer<ClusterSimulation> ending) {
        Subject subject = Periods.on(2, 2);
        Campaign campaign = Campaign.run(
                seed -> ClusterSimulation.onOwnThread(() -> play(subject, seed, harsh, longestS, ending)),
                Integer.getInteger("idem.skip", 0),
                SCHEDULES,
                THREADS);
        campaign.failures().forEach(verdict -> System.out.println(verdict.seed() + ": " + verdict.violations()));
        if (!campaign.failures().isEmpty()) {
            fail(campaign.describeFailure(seed -> "this test with -Didem.schedules=1 -Didem.skip=" + seed));
        }
    }

    private static Verdict play(
            Subject subject, long seed, boolean harsh, double longestS, Consumer<ClusterSimulation> ending) {
        var dice = new Dice(seed);
        var simulation = new ClusterSimulation(
                subject, Conditions.draw(dice).on(dice.between(1, 5)), ClusterConfig.USUAL_DIRECT_UP_TO, seed);
        var faults = new GroupFaults(simulation.world, simulation.client, harsh, longestS);
        if (simulation.await("the faults did not end", 2 * PATIENCE_NS, faults::areOver)
                && simulation.await("the cluster did not settle", PATIENCE_NS, simulation::isSettled)) {
            ending.accept(simulation);
        }
        return simulation.verdict();
    }

    private static void restartABareMajority(ClusterSimulation simulation) {
        World world = simulation.world;
        simulation.holdsWithin(seconds(5), () -> false);
        List<Server> voters = world.dice.shuffled(world.history.replicas().stream()
                .map(replica -> world.serverAt(replica.address()))
                .toList());
        int majority = voters.size() / 2 + 1;
        voters.stream().skip(world.dice.between(0, majority - 1)).forEach(voter -> world.kill(voter, true));
        voters.subList(0, majority).forEach(world::boot);
        var committed = simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        simulation.await("nothing was committed", PATIENCE_NS, committed::isDone);
    }

    /** The power fails, and a minority of the voters comes back only after the others have given it up. */
    private static void giveUpAMinority(ClusterSimulation simulation) {
        World world = simulation.world;
        simulation.holdsWithin(seconds(5), () -> false);
        List<Server> voters = world.dice.shuffled(world.history.replicas().stream()
                .map(replica -> world.serverAt(replica.address()))
                .toList());
        if (voters.size() < 3) {
            return;
        }
        List<Server> gone = voters.subList(0, world.dice.between(1, (voters.size() - 1) / 2));
        List<Address> addresses = gone.stream().map(server -> server.address).toList();
        world.servers.forEach(server -> world.kill(server, false));
        world.others(gone).forEach(world::boot);
        simulation.holdsWithin(seconds(10), () -> false);
        for (Server server : world.others(gone)) {
            var _ = new Calls(requireNonNull(server.node).transport)
                    .send(server.address, new Request.GoOnWithout(addresses), Timeouts.SLOW_ANSWER);
        }
        simulation.await(
                "the clients were not held back",
                PATIENCE_NS,
                () -> world.history.ledger().roster().restored());
        simulation.holdsWithin(world.dice.upTo(seconds(5)), () -> false);
        gone.forEach(world::boot);
        var ended = simulation.client.ask(new Request.EndRecovery(0), Reply.Done.class);
        if (simulation.await("the recovery did not end", PATIENCE_NS, ended::isDone)) {
            simulation.await("the cluster did not settle again", PATIENCE_NS, simulation::isSettled);
        }
    }

    /** One of three voters is down for long, and returns on a disk of any age once another has died. */
    private static void returnAsAnotherDies(ClusterSimulation simulation) {
        World world = simulation.world;
        simulation.holdsWithin(seconds(5), () -> false);
        List<Server> voters = world.dice.shuffled(world.history.replicas().stream()
                .map(replica -> world.serverAt(replica.address()))
                .toList());
        if (voters.size() != 3) {
            return;
        }
        Server first = voters.getFirst();
        ModelDisk backup = first.disk.copy();
        var earlier = simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        simulation.await("nothing was committed", PATIENCE_NS, earlier::isDone);
        world.kill(first, true);
        first.disk = world.dice.oneIn(2) ? backup : first.disk;
        simulation.holdsWithin(seconds(80), () -> false);
        world.kill(voters.getLast(), false);
        world.boot(first);
        var committed = simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        simulation.await("nothing was committed", PATIENCE_NS, committed::isDone);
    }

    /** Moves one of a pair, fells a leader as the group grows, or leaves a bare majority. */
    private static void strikeHarshlyForGood(ClusterSimulation simulation) {
        World world = simulation.world;
        simulation.holdsWithin(seconds(5), () -> false);
        List<Server> voters = world.dice.shuffled(world.history.replicas().stream()
                .map(replica -> world.serverAt(replica.address()))
                .toList());
        if (voters.size() == 2) {
            // Clients find the cluster through its first node.
            Server left = voters.get(voters.getFirst().equals(world.servers.getFirst()) ? 1 : 0);
            voters.stream()
                    .filter(voter -> voter.equals(left) || world.dice.oneIn(2))
                    .forEach(voter -> world.kill(voter, false));
            world.servers.remove(left);
            world.addServer().disk = left.disk;
            world.servers.forEach(world::boot);
        } else if (voters.size() == 3 || (voters.size() == 4 && world.dice.oneIn(2))) {
            world.boot(world.addServer());
            GroupFaults.inNextChange(world, world.timeline.nowNs() + seconds(10), leader -> world.kill(leader, false));
            simulation.holdsWithin(seconds(11), () -> false);
        } else {
            voters.stream().skip(voters.size() / 2 + 1).forEach(voter -> world.kill(voter, true));
        }
        var committed = simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        simulation.await("nothing was committed", PATIENCE_NS, committed::isDone);
    }

    /** Leaves a machine dead or a link cut, and then restarts a node, or both ends of the link. */
    private static void strikeForGood(ClusterSimulation simulation) {
        World world = simulation.world;
        simulation.holdsWithin(seconds(5), () -> false);
        List<Server> voters = world.dice.shuffled(world.history.replicas().stream()
                .map(replica -> world.serverAt(replica.address()))
                .toList());
        if (voters.size() < 3) {
            return;
        }
        if (world.dice.oneIn(2)) {
            world.kill(voters.get(0), world.dice.oneIn(2));
            simulation.holdsWithin(seconds(80), () -> false);
        } else {
            world.cut(voters.subList(0, 1), voters.subList(1, 2), 10 * PATIENCE_NS);
            world.kill(voters.get(0), true);
            world.boot(voters.get(0));
        }
        world.kill(voters.get(1), true);
        world.boot(voters.get(1));
        var committed = simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        simulation.await("nothing was committed", PATIENCE_NS, committed::isDone);
    }
}
