package idem.engine.host;

import idem.engine.futures.FutureName;
import idem.engine.futures.Relay;
import idem.engine.futures.ValueBatch;
import idem.engine.plan.LoadedProgram;
import idem.engine.trace.RunClock;
import idem.engine.trace.Timeline;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A host, as its {@link Relay} sees it. It is thread-safe. */
final class RelayEnvironment implements Relay.Surroundings {
    private final Supplier<LoadedProgram> program;
    private final Ownership ownership;
    private final Runners runners;
    private final RunClock runClock;
    private final @Nullable Timeline timeline;

    /** Takes a supplier, since the {@code program} is loaded after the relay has been made. */
    RelayEnvironment(
            Supplier<LoadedProgram> program,
            Ownership ownership,
            Runners runners,
            RunClock runClock,
            @Nullable Timeline timeline) {
        this.timeline = timeline;
        this.program = program;
        this.ownership = ownership;
        this.runners = runners;
        this.runClock = runClock;
    }

    @Override
    public int homeShard(FutureName name) {
        return program.get().shardOf(name.caller());
    }

    @Override
    public int nodeOf(int shard) {
        return ownership.owners().get(shard).node();
    }

    @Override
    public boolean isOwner(int node) {
        return ownership.isOwner(node);
    }

    @Override
    public boolean isFencedOff(ValueBatch.Origin origin) {
        return origin.isFencedOffBy(ownership.owners());
    }

    @Override
    public void deliver(ValueBatch valueBatch, BitSet shards) {
        long cameNs = runClock.localNs();
        if (timeline != null) {
            valueBatch.names().forEach(name -> timeline.valueCame(name.caller(), name.number(), cameNs));
        }
        shards.stream()
                .mapToObj(runners::get)
                .filter(Objects::nonNull)
                .forEach(runner -> runner.send(valueBatch.origin(), shard -> shard.receive(valueBatch, cameNs)));
    }
}
