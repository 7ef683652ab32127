package idem.cluster.node;

import idem.cluster.leader.runs.RunPorts;
import idem.engine.protocol.Direction;
import idem.engine.wire.PacketKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * The runs that are pinned to other builds than this node's, or are allotted other nodes. It has no host for them, and never loads their classes. Its disk keeps
 * their checkpoints as any other does, so it follows their coordinators' views for that. The {@link Hosts}' lock guards it.
 */
final class ForeignRuns {
    private final Map<Long, RunPorts.Ports> byTag = new HashMap<>();

    /** Keeps just the runs with these tags. */
    void follow(Set<Long> tags, Function<Long, RunPorts.Ports> portsOf) {
        for (long tag : List.copyOf(byTag.keySet())) {
            if (!tags.contains(tag)) {
                Objects.requireNonNull(byTag.remove(tag)).network().dedicate(List.of());
            }
        }
        tags.forEach(tag -> byTag.computeIfAbsent(tag, portsOf));
    }

    boolean has(long tag) {
        return byTag.containsKey(tag);
    }

    void receive(long tag, byte[] packet) {
        if (PacketKind.of(packet) == PacketKind.DIRECTION
                && Direction.CODEC.decode(PacketKind.body(packet)) instanceof Direction.View view) {
            RunPorts.Ports ports = Objects.requireNonNull(byTag.get(tag));
            ports.network().dedicate(view.spared());
            if (!view.retention().keepsEverything()) {
                ports.blobs().retainCheckpoints(view.retention());
            }
        }
    }
}
