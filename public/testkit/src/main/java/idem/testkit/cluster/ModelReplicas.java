package idem.testkit.cluster;

import idem.cluster.consensus.CachedHardState;
import idem.cluster.consensus.Fence;
import idem.cluster.consensus.ReconfigurationMarker;
import idem.cluster.consensus.Replica;
import idem.cluster.consensus.RestartMarker;
import idem.cluster.consensus.VoterDisk;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.NotedProgress;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.transport.Address;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A model of the folders of one process's replicas. Their logs are never trimmed, and their disk never fills. */
final class ModelReplicas implements VoterDisk {
    private final World world;
    private final Server server;
    private final ModelDisk disk;
    private final Executor io;
    private final Transport transport;

    ModelReplicas(World world, Server server, ModelDisk disk, Executor io, Transport transport) {
        this.server = server;
        this.world = world;
        this.disk = disk;
        this.io = io;
        this.transport = transport;
    }

    @Override
    public Executor io() {
        return io;
    }

    @Override
    public List<String> found() {
        return List.copyOf(disk.replicas.keySet());
    }

    @Override
    public boolean isBlank(String id) {
        return ReplicaState.BLANK.equals(disk.replicas.get(id));
    }

    @Override
    public boolean isTrimmed(String id) {
        return false;
    }

    @Override
    public boolean isRemade(String id) {
        return disk.remade.contains(id);
    }

    @Override
    public void remake(String id) {
        world.coverage.count("replicas made again");
        disk.replicas.put(id, ReplicaState.BLANK);
        disk.remade.add(id);
        disk.spoilt.remove(id);
    }

    @Override
    public Set<String> unused() {
        return disk.unused;
    }

    @Override
    public void keepUnused(Set<String> ids) {
        disk.unused = ids;
    }

    @Override
    public VoterReport read(VoterId replica, List<VoterId> first) throws IOException {
        ReplicaState state = disk.replicas.get(replica.id());
        if (state == null || disk.spoilt.contains(replica.id())) {
            throw new IOException("it is gone, or spoilt");
        }
        LogEntry last = state.last();
        return new VoterReport(
                state.term(),
                state.log(),
                last == null ? new VoterConfiguration(first, List.of()) : last.configuration,
                false);
    }

    @Override
    public CommitWatermark watermark() {
        return disk.watermark;
    }

    @Override
    public void keepWatermark(CommitWatermark watermark) {
        disk.watermark = watermark;
    }

    @Override
    public Set<Long> nonces() {
        return disk.nonces;
    }

    @Override
    public void keepNonces(Set<Long> nonces) {
        disk.nonces = nonces;
    }

    @Override
    public Optional<Address> partner() {
        return Optional.ofNullable(server.partner);
    }

    @Override
    public void keepPartner(@Nullable Address partner) {
        server.partner = partner;
    }

    @Override
    public ReconfigurationMarker reconfigurationMarker() {
        return server.reconfigurationMarker;
    }

    @Override
    public void keepReconfigurationMarker(ReconfigurationMarker reconfigurationMarker) {
        server.reconfigurationMarker = reconfigurationMarker;
    }

    @Override
    public NotedProgress progress() {
        return server.progress;
    }

    @Override
    public void keepProgress(NotedProgress note) {
        server.progress = note;
    }

    @Override
    public RestartMarker restartMarker() {
        return server.restartMarker;
    }

    @Override
    public void keepRestartMarker(RestartMarker restartMarker) {
        server.restartMarker = restartMarker;
    }

    @Override
    public CachedHardState cachedHardState() {
        return server.cachedHardState;
    }

    @Override
    public void keepCachedHardState(CachedHardState cachedHardState) {
        server.cachedHardState = cachedHardState;
    }

    @Override
    public long uptimeNs() {
        return world.timeline.nowNs();
    }

    @Override
    public long wallClockMs() {
        return TimeUnit.NANOSECONDS.toMillis(uptimeNs()) + server.suspendedMs;
    }

    @Override
    public Replica create(VoterId replica, List<VoterId> first, Fence fence, Runnable onChange) throws IOException {
        if (disk.refusingReplicas) {
            throw new IOException("the disk fails");
        }
        disk.replicas.put(replica.id(), ReplicaState.BLANK);
        return open(replica, first, fence, onChange);
    }

    @Override
    public Replica open(VoterId replica, List<VoterId> first, Fence fence, Runnable onChange) {
        world.coverage.count("servers started");
        return new ModelReplica(
                world, disk, transport, replica, new VoterConfiguration(first, List.of()), fence, onChange);
    }

    @Override
    public void keepRoom() {}

    @Override
    public void requireRoom(long bytes) {}

    @Override
    public void delete(String id) {
        disk.replicas.remove(id);
    }

    @Override
    public void giveUpRoom() {}

    @Override
    public void close() {}
}
