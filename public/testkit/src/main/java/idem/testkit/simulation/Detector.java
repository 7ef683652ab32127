package idem.testkit.simulation;

import idem.cluster.transport.ClusterConfig;
import idem.engine.ports.ClusterScale;
import idem.engine.ports.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A model of a leader's failure detector. A node that it has given up is taken back if it is heard again. */
final class Detector {
    private final Node leader;
    private final Cluster cluster;
    private final Map<Node, Long> heardNs = new LinkedHashMap<>();

    Detector(Node leader, Cluster cluster) {
        this.leader = leader;
        this.cluster = cluster;
        cluster.running().forEach(node -> heardNs.put(node, cluster.timeline.nowNs()));
    }

    List<Member> members() {
        long nowNs = cluster.timeline.nowNs();
        for (Machine machine : cluster.machines) {
            if (machine.node != null && machine.isResponsive() && cluster.wires.reaches(machine, leader.machine)) {
                heardNs.put(machine.node, nowNs);
            }
        }
        List<Member> members = new ArrayList<>();
        heardNs.forEach((node, lastNs) -> {
            if (nowNs - lastNs > cluster.conditions.suspicionNs() || cluster.slandered.contains(node)) {
                cluster.suspectedNs.put(node.number, nowNs);
            } else {
                members.add(memberOf(node));
            }
        });
        return members;
    }

    /** Lists the latest node of each machine that has none among the {@code members}. */
    List<Member> absentFrom(List<Member> members) {
        Map<Integer, Member> byMachine = new TreeMap<>();
        cluster.nodes.forEach(node -> byMachine.put(node.machine.index, memberOf(node)));
        members.forEach(member -> byMachine.remove(cluster.nodes.get(member.node()).machine.index));
        return List.copyOf(byMachine.values());
    }

    private Member memberOf(Node node) {
        boolean voter = node.machine.index < cluster.log.voters.size();
        return new Member(node.number, node.former, node.machine.disk.id, node.cores, voter, node.draining)
                .sparedIfItVotes(scale().isLarge());
    }

    ClusterScale scale() {
        return cluster.machines.size() >= ClusterConfig.USUAL_LARGE_FROM ? ClusterScale.LARGE : ClusterScale.SMALL;
    }
}
