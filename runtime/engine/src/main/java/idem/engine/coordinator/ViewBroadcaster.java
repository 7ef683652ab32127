package idem.engine.coordinator;

import idem.engine.ports.Effort;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Sends the hosts their views, and repeats them to those that lag. The coordinator calls it under its own lock.
 *
 * <p>In a large cluster it sends one packet to each of the leader's neighbours, which as a <em>deputy</em> passes the view on to the hosts behind it.
 * Those are told directly if their deputy is lost or slow.
 */
final class ViewBroadcaster {
    private static final long REMINDER_GAP_NS = 400_000_000;
    private static final long SENDING_NS_PER_BYTE = 200;

    /** Fewer would save the leader next to nothing. */
    private static final int LEAST_FOLLOWERS = 4;

    /** A view with the changes {@code since} an epoch, which may be on its way to a host until {@code goneNs}. */
    private record Sent(int since, long goneNs) {}

    private final Network network;
    private final NodePool pool;
    private final Effort effort;
    private final LongSupplier nanoClock;
    private final Map<Integer, Sent> sentByNode = new HashMap<>();
    private Map<Integer, List<Integer>> followersByDeputy = new HashMap<>();
    private final NavigableMap<Integer, Long> announcedNsBySince = new TreeMap<>();
    private long announcement;
    private int announcedSince;

    ViewBroadcaster(Network network, NodePool pool, Effort effort, LongSupplier nanoClock) {
        this.effort = effort;
        this.network = network;
        this.pool = pool;
        this.nanoClock = nanoClock;
    }

    void forgetLostNodes() {
        sentByNode.keySet().removeIf(node -> !pool.isLive(node));
    }

    /**
     * Tells every host, on the guess that it heard the last announcement. One that didn't will report so. If most shards of a large cluster have
     * moved, their hosts have probably restarted and heard nothing, and the whole view is hardly larger than the changes.
     */
    void announce(Views views, int lastAnnounced, boolean checkpointWanted) {
        int since = pool.isLarge() && views.haveMostMovedSince(lastAnnounced) ? 0 : lastAnnounced;
        views.reviewSpared();
        // Another leader's clock starts elsewhere, and one instant may have several announcements.
        announcement = 31 * announcement + nanoClock.getAsLong();
        announcedSince = since;
        announcedNsBySince.values().removeIf(atNs -> nanoClock.getAsLong() - atNs >= views.crossingNs());
        announcedNsBySince.put(since, nanoClock.getAsLong());
        followersByDeputy = chooseDeputies(views, since);
        Set<Integer> followers =
                followersByDeputy.values().stream().flatMap(List::stream).collect(Collectors.toSet());
        pool.hosts().stream()
                .map(Member::node)
                .filter(node -> !followers.contains(node))
                .forEach(node -> tell(views, node, since, checkpointWanted));
    }

    /** Repeats the last announcement to the hosts whose deputies have since been lost, or been found to be slow. */
    void bypassFailedDeputies(Views views, boolean checkpointWanted) {
        if (!followersByDeputy.isEmpty()) {
            Set<Integer> slow = Set.copyOf(pool.slow());
            followersByDeputy.keySet().stream()
                    .filter(deputy -> !pool.isLive(deputy) || slow.contains(deputy))
                    .toList()
                    .forEach(deputy -> Objects.requireNonNull(followersByDeputy.remove(deputy))
                            .forEach(node -> tell(views, node, announcedSince, checkpointWanted)));
        }
    }

    /** A slow node that has no shards causes no view, and would go on holding up the frames that it passes on. */
    void spareSlowNodes(Views views) {
        if (!views.spared().containsAll(pool.slow())) {
            views.reviewSpared();
            byte[] packet = new Direction.Spare(views.spared()).toPacket();
            effort.count(Effort.Step.VIEW, pool.live().size());
            pool.live().forEach(member -> network.toHost(member.node(), packet));
        }
    }

    /** A report that crossed an announcement looks stale too, and answering each would swamp a leader that is behind. */
    void remind(Views views, int node, int since, boolean checkpointWanted) {
        long nowNs = nanoClock.getAsLong();
        Sent last = sentByNode.get(node);
        boolean isOnItsWay = last != null && last.since <= since && nowNs - last.goneNs < REMINDER_GAP_NS;
        boolean mayHaveCrossed = announcedNsBySince.headMap(since, true).values().stream()
                .anyMatch(announcedNs -> nowNs - announcedNs < views.crossingNs());
        if (!mayHaveCrossed && !isOnItsWay) {
            sentByNode.put(node, new Sent(since, nowNs));
            tell(views, node, since, checkpointWanted);
        }
    }

    /** The run waits for a shard that has moved, so its new owner depends on no deputy. */
    private Map<Integer, List<Integer>> chooseDeputies(Views views, int since) {
        Set<Integer> laggards = pool.live().stream()
                .filter(member -> member.slow() || pool.lags(member.node()))
                .map(Member::node)
                .collect(Collectors.toSet());
        Map<Integer, List<Integer>> behind = new HashMap<>();
        for (Member host : pool.hosts()) {
            int hop = network.firstHop(host.node());
            if (hop != host.node()
                    && pool.isLive(hop)
                    && !laggards.contains(hop)
                    && (since == 0 || views.startsOf(host.node(), since).isEmpty())) {
                behind.computeIfAbsent(hop, _ -> new ArrayList<>()).add(host.node());
            }
        }
        // A deputy that is itself reached by a detour has a packet of its own all the same.
        behind.values().forEach(followers -> followers.removeIf(behind::containsKey));
        behind.values().removeIf(followers -> followers.size() < LEAST_FOLLOWERS);
        return behind;
    }

    /** A large view may be queued for long behind those for all the other hosts, and must not be repeated meanwhile. */
    private void tell(Views views, int node, int since, boolean checkpointWanted) {
        List<Integer> followers = followersByDeputy.getOrDefault(node, List.of());
        effort.count(Effort.Step.VIEW, 1);
        effort.count(Effort.Step.FOLLOWER, followers.size());
        Direction.View own = views.forHost(node, since, checkpointWanted);
        List<Direction.Follower> others = followers.stream()
                .map(follower -> views.forFollower(follower, since, checkpointWanted))
                .toList();
        byte[] packet = (others.isEmpty() ? own : new Direction.Views(announcement, own, others)).toPacket();
        long sendingNs = SENDING_NS_PER_BYTE * packet.length * pool.live().size() / (1 + followers.size());
        if (sendingNs > REMINDER_GAP_NS) {
            var sent = new Sent(since, nanoClock.getAsLong() + sendingNs);
            sentByNode.put(node, sent);
            followers.forEach(follower -> sentByNode.put(follower, sent));
        }
        network.toHost(node, packet);
    }
}
