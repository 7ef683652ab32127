package idem.cluster.leader;

import idem.engine.ports.Blobs;
import idem.engine.ports.Network;
import java.util.Optional;

/** Gives a run's coordinator the network and the disks. */
public interface RunPorts {
    record Ports(Network network, Blobs blobs) {}

    /** Returns nothing until this node has joined, which it may do only after it has begun to lead. */
    Optional<Ports> forRun(long run, String identity);
}
