package idem.cluster.leader;

/** Gives a run's coordinator the network and the disks. */
public interface RunPorts {
    Network network(long run);

    Blobs blobs(long run);
}
