package idem.testkit.cluster;

import idem.cluster.consensus.CachedHardState;
import idem.cluster.consensus.ReconfigurationMarker;
import idem.cluster.consensus.RestartMarker;
import idem.cluster.protocol.NotedProgress;
import idem.cluster.transport.Address;
import idem.engine.plan.LoadedProgram;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A place in the network, with a disk. It outlives the nodes that run on it. */
final class Server {
    final Address address;
    /** The servers to which its packets are lost, and how many faults say so. */
    final Map<Server, Integer> cutTo = new HashMap<>();

    final Traffic traffic = new Traffic();
    ModelDisk disk;
    /** Is kept in the cluster's folder, and so outlives the disk. */
    @Nullable
    Address partner;

    ReconfigurationMarker reconfigurationMarker = ReconfigurationMarker.NONE;
    NotedProgress progress = NotedProgress.NONE;

    /** Outlives the disk and the process, but not a loss of power. */
    RestartMarker restartMarker = RestartMarker.NONE;

    CachedHardState cachedHardState = CachedHardState.NONE;

    /** Whether its nodes are started as workers. */
    boolean worker;

    /** Whether its nodes run only twins. */
    boolean twin;

    /** What its nodes run in place of the program, as if its processor were faulty. */
    @Nullable
    LoadedProgram faultyProgram;

    /** How many more wirings its nodes refuse, as for a full temporary folder. */
    int wiringsToRefuse;

    /** How many cores its nodes say that they have. */
    int cores = 1;

    String zone = "";

    /** Which build its nodes are started with, counted from 0. */
    int build;

    /** How many times as long as a usual machine this one takes. */
    double slowness;

    /** By how much its sickness multiplies that just now. */
    IntSupplier sickSlowdown = () -> 1;

    /** For how long its hypervisor has run other machines in its place, or null if its system does not count that. */
    @Nullable
    Long stolenNs;

    /** A machine without power does not even refuse a connection. */
    boolean powered = true;

    /** Added to the time that each of its packets takes. */
    long delayNs;
    /** Added to the time that its replicas take to sync. */
    long logDelayNs;

    /** How long its node expects soon to stand still. */
    long comingPauseMs;

    /** For how long the whole machine has been suspended, which only its wall clock shows. */
    long suspendedMs;

    @Nullable
    SimulatedNode node;

    Server(Address address, ModelDisk disk, double slowness) {
        this.address = address;
        this.disk = disk;
        this.slowness = slowness;
    }

    double slownessNow() {
        return slowness * sickSlowdown.getAsInt();
    }

    boolean reaches(Server other) {
        return other.powered && (cutTo.isEmpty() || !cutTo.containsKey(other));
    }
}
