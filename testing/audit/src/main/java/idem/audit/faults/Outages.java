package idem.audit.faults;

import idem.cluster.local.LocalNode;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.Faults;
import idem.engine.run.Phase;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Faults of processes and links. Each is undone before its method returns, and none harms a disk. */
record Outages(Site site) {
    void kill() throws IOException, InterruptedException {
        bounce(site.draw(1 + site.random().nextInt(2)));
    }

    /** Each kill comes while the shards of the one before are being started elsewhere. */
    void killDuringRecovery() throws IOException, InterruptedException {
        List<LocalNode> nodes = site.draw(2 + site.random().nextInt(3));
        for (LocalNode node : nodes) {
            site.injector().kill(List.of(node));
            site.linger(20, 700);
        }
        site.injector().restart(nodes);
    }

    /** Nodes stay away until the runs have settled without them, and die again about when they are given shards. */
    void killOnReturn() throws IOException, InterruptedException {
        List<LocalNode> nodes = site.draw(Math.max(1, site.cluster().nodes().size() / 4));
        site.injector().kill(nodes);
        site.linger(4_000, 8_000);
        site.injector().restart(nodes);
        site.linger(500, 4_000);
        bounce(nodes);
    }

    /** Every answer is so late that the nodes which take over fetch their checkpoints one piece at a time. */
    void killBehindSlowLinks() throws IOException, InterruptedException {
        List<LocalNode> victim = site.draw(1);
        List<LocalNode> rest = site.others(victim);
        site.injector().setLinks(rest, Faults.NONE.withDelay(Duration.ofMillis(130), Duration.ofMillis(60)));
        site.injector().kill(victim);
        site.linger(6_000, 12_000);
        site.injector().setLinks(rest, Faults.NONE);
        site.injector().restart(victim);
    }

    void restartMajority() throws IOException, InterruptedException {
        List<LocalNode> voters = voters();
        bounce(site.shuffled(voters)
                .subList(0, voters.size() / 2 + 1 + site.random().nextInt(2)));
    }

    void restartAll() throws IOException, InterruptedException {
        bounce(site.cluster().nodes());
    }

    /** The second stop comes while the voters are still working out who may lead. */
    void restartAllTwice() throws IOException, InterruptedException {
        restartAll();
        site.linger(0, 3_000);
        List<LocalNode> nodes = site.shuffled(site.cluster().nodes());
        bounce(nodes.subList(0, site.random().nextInt(nodes.size() / 2, nodes.size() + 1)));
    }

    void pause() throws IOException, InterruptedException {
        freeze(site.draw(1 + site.random().nextInt(3)), 500, 6_000);
    }

    /** A quarter of the nodes are suspected, and come back with their old shards just as the next quarter stops. */
    void pauseInWaves() throws IOException, InterruptedException {
        for (int wave = 0; wave < 4; wave++) {
            List<LocalNode> nodes = site.shuffled(site.cluster().nodes());
            freeze(nodes.subList(0, Math.ceilDiv(nodes.size(), 4)), 2_500, 4_000);
            site.linger(0, 1_000);
        }
    }

    /** The paused node wakes among nodes that have all been restarted since it last heard of them. */
    void pauseThroughRestart() throws IOException, InterruptedException {
        List<LocalNode> sleeper = site.draw(1);
        site.injector().pause(sleeper);
        bounce(site.others(sleeper));
        site.linger(0, 6_000);
        site.injector().resume(sleeper);
    }

    void cutBothWays() throws IOException, InterruptedException {
        List<LocalNode> side = site.draw(1 + site.random().nextInt(3));
        Set<Address> rest = addresses(site.others(side));
        disturb(side, Faults.NONE.withCuts(rest, rest));
    }

    void cutOneWay() throws IOException, InterruptedException {
        List<LocalNode> side = site.draw(1 + site.random().nextInt(3));
        Set<Address> rest = addresses(site.others(side));
        disturb(
                side,
                site.random().nextBoolean()
                        ? Faults.NONE.withCuts(rest, Set.of())
                        : Faults.NONE.withCuts(Set.of(), rest));
    }

    /** One node loses some of its peers, though all of them can still reach the others. */
    void cutSomeLinks() throws IOException, InterruptedException {
        List<LocalNode> nodes = site.draw(4);
        disturb(
                nodes.subList(0, 1),
                Faults.NONE.withCuts(
                        addresses(nodes.subList(1, nodes.size() - 1)), addresses(nodes.subList(2, nodes.size()))));
    }

    /** Two nodes that both reach the leader lose each other, and the runs must end without that link. */
    void cutUntilRunsEnd() throws IOException, InterruptedException {
        LocalNode leader = site.cluster().nodeAt(site.client().status().leader().address());
        List<LocalNode> followers = site.shuffled(site.others(List.of(leader)));
        List<LocalNode> near = followers.subList(0, 1);
        Set<Address> far = addresses(followers.subList(1, 2));
        site.injector().setLinks(near, Faults.NONE.withCuts(far, site.random().nextBoolean() ? far : Set.of()));
        healOnceRunsEnd(near);
    }

    /** Every node that holds no seat loses a third of the others like it, one way, so that few usual paths are left. */
    void cutManyUntilRunsEnd() throws IOException, InterruptedException {
        List<LocalNode> spares = site.others(voters());
        for (LocalNode node : spares) {
            List<LocalNode> far = site.shuffled(spares).stream()
                    .filter(other -> !other.equals(node))
                    .limit(Math.ceilDiv(spares.size(), 3))
                    .toList();
            site.injector().setLinks(List.of(node), Faults.NONE.withCuts(addresses(far), Set.of()));
        }
        healOnceRunsEnd(spares);
    }

    void resetAndDelay() throws IOException, InterruptedException {
        disturb(
                site.draw(site.random().nextInt(2, 8)),
                Faults.NONE.withResets(3).withDelay(Duration.ofMillis(1), Duration.ofMillis(20)));
    }

    private void bounce(List<LocalNode> nodes) throws IOException, InterruptedException {
        site.injector().kill(nodes);
        site.linger(0, 1_500);
        site.injector().restart(nodes);
    }

    private void freeze(List<LocalNode> nodes, int leastMs, int mostMs) throws IOException, InterruptedException {
        site.injector().pause(nodes);
        site.linger(leastMs, mostMs);
        site.injector().resume(nodes);
    }

    private void disturb(List<LocalNode> nodes, Faults faults) throws IOException, InterruptedException {
        site.injector().setLinks(nodes, faults);
        site.linger(1_000, 6_000);
        site.injector().setLinks(nodes, Faults.NONE);
    }

    private void healOnceRunsEnd(List<LocalNode> nodes) throws IOException, InterruptedException {
        site.linger(3_000, 6_000);
        Set<Long> caught = running();
        site.await("runs " + caught + " to end despite a cut", () -> Collections.disjoint(caught, running()));
        site.injector().setLinks(nodes, Faults.NONE);
    }

    private List<LocalNode> voters() {
        return site.client().status().voters().stream()
                .map(site.cluster()::nodeAt)
                .toList();
    }

    private Set<Long> running() {
        return site.client().status().runs().stream()
                .filter(run -> run.phase() == Phase.RUNNING)
                .map(RunStatus::id)
                .collect(Collectors.toSet());
    }

    private static Set<Address> addresses(List<LocalNode> nodes) {
        return nodes.stream().map(LocalNode::address).collect(Collectors.toSet());
    }
}
