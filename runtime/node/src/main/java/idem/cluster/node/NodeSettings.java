package idem.cluster.node;

import idem.cluster.consensus.ratis.ReconfigurationMarkerFile;
import idem.cluster.consensus.ratis.RestartMarkerFile;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.HomeNotes;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How to start a node.
 *
 * @param machine names what it fails together with. Copies of data, and voters, are kept on different machines.
 * @param data a folder that is this node's alone
 * @param cores how many threads run programs
 * @param allowFaults whether it obeys requests to delay or cut its own links, as tests make
 * @param ownsProcess whether it may restart the process that it runs in
 * @param memory a folder that outlives the process and is never restored, or null if there is none; see {@link RestartMarkerFile}
 * @param local where its socket listens; see {@link idem.cluster.transport.Binding}
 * @param worker see {@link idem.cluster.ledger.NodeIdentity}, as for {@code zone}
 * @param state where it keeps what must not go back with its data, or null for the cluster's folder
 * @param delegates see {@link idem.cluster.ledger.NodeIdentity}
 */
public record NodeSettings(
        ClusterConfig config,
        Address address,
        String machine,
        Path data,
        int cores,
        boolean allowFaults,
        boolean ownsProcess,
        @Nullable Path memory,
        Address local,
        boolean worker,
        String zone,
        @Nullable Path state,
        boolean delegates) {
    public NodeSettings {
        if (cores < 1) {
            throw new IllegalArgumentException("a node needs at least one core, not " + cores);
        }
    }

    public NodeSettings(
            ClusterConfig config,
            Address address,
            String machine,
            Path data,
            int cores,
            boolean allowFaults,
            boolean ownsProcess,
            @Nullable Path memory) {
        this(config, address, machine, data, cores, allowFaults, ownsProcess, memory, address, false, "", null, false);
    }

    /** A node that is a process of its own uses the machine's memory. */
    public NodeSettings(
            ClusterConfig config,
            Address address,
            String machine,
            Path data,
            int cores,
            boolean allowFaults,
            boolean ownsProcess) {
        this(
                config,
                address,
                machine,
                data,
                cores,
                allowFaults,
                ownsProcess,
                ownsProcess ? RestartMarkerFile.usualFolder() : null);
    }

    public NodeSettings listeningAt(Address other) {
        return new NodeSettings(
                config,
                address,
                machine,
                data,
                cores,
                allowFaults,
                ownsProcess,
                memory,
                other,
                worker,
                zone,
                state,
                delegates);
    }

    public NodeSettings withRole(boolean isWorker, String inZone) {
        return new NodeSettings(
                config,
                address,
                machine,
                data,
                cores,
                allowFaults,
                ownsProcess,
                memory,
                local,
                isWorker,
                inZone,
                state,
                delegates);
    }

    public NodeSettings withState(@Nullable Path folder) {
        return new NodeSettings(
                config,
                address,
                machine,
                data,
                cores,
                allowFaults,
                ownsProcess,
                memory,
                local,
                worker,
                zone,
                folder,
                delegates);
    }

    public NodeSettings delegating(boolean hasWorker) {
        return new NodeSettings(
                config,
                address,
                machine,
                data,
                cores,
                allowFaults,
                ownsProcess,
                memory,
                local,
                worker,
                zone,
                state,
                hasWorker);
    }

    public ReconfigurationMarkerFile notesIn(ClusterGeneration generation) {
        return new ReconfigurationMarkerFile(stateFolder(), spareFolder(), address, generation);
    }

    /** Returns where the node keeps its notes if the cluster's folder is read-only. */
    public @Nullable Path spareFolder() {
        return state == null ? HomeNotes.pathOf("state", config) : null;
    }

    /** Returns where the node keeps what must not go back with its data. A cluster that has no folder uses the one above. */
    public Path stateFolder() {
        return state != null ? state : Objects.requireNonNullElse(config.folder(), data.resolve(".."));
    }
}
