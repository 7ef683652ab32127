package idem.testkit.cluster;

import idem.cluster.ledger.Entry;
import idem.cluster.transport.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Notes whom the control group suspects, and when. */
final class Verdicts {
    private final Map<Server, Long> suspectedNs = new LinkedHashMap<>();
    private int entries;

    Verdicts(World world) {
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Suspect(List<Integer> nodes)) {
                entries++;
                entry.ledger.roster().disks().stream()
                        .filter(record -> nodes.contains(record.node()))
                        .forEach(record ->
                                suspectedNs.putIfAbsent(world.serverAt(record.address()), world.timeline.nowNs()));
            }
        });
    }

    int entries() {
        return entries;
    }

    boolean cover(List<Server> victims) {
        return suspectedNs.keySet().containsAll(victims);
    }

    /** Returns how long it took until the last of some victims to be suspected was, or 0 if none has been. */
    double secondsTo(List<Server> victims, long startNs) {
        return StandardFaults.seconds(victims.stream()
                .mapToLong(victim -> suspectedNs.getOrDefault(victim, startNs) - startNs)
                .max()
                .orElse(0));
    }

    /** Lists the suspected who were no victims. */
    List<Address> besides(List<Server> victims) {
        return suspectedNs.keySet().stream()
                .filter(server -> !victims.contains(server))
                .map(server -> server.address)
                .toList();
    }

    void clear() {
        suspectedNs.clear();
        entries = 0;
    }
}
