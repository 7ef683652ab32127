package idem.engine.shard;

import idem.engine.calls.SharedParts;
import idem.engine.checkpoint.Bundler;
import idem.engine.futures.Relay;
import idem.engine.links.Pages;
import idem.engine.links.WriteCoalescer;
import idem.engine.plan.LoadedProgram;
import idem.engine.ports.Blobs;
import idem.engine.ports.Network;
import idem.engine.reuse.TaskCache;
import idem.engine.tasks.TaskRunner;
import idem.engine.tasks.TaskSource;
import idem.engine.trace.NodeTrace;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** All that a shard is handed. It touches nothing else, so a simulator can stand in for the world. It has a cache if the run remembers or reuses tasks. */
public record ShardEnvironment(
        LoadedProgram program,
        Network network,
        WriteCoalescer coalescer,
        Blobs blobs,
        Bundler bundler,
        Relay relay,
        SharedParts sharedParts,
        Pages pages,
        NodeTrace trace,
        LongSupplier nanoClock,
        Tuning tuning,
        @Nullable TaskCache cache) {

    @Override
    public @Nullable TaskCache cache() {
        return cache == null || cache.isOff() ? null : cache;
    }

    public TaskRunner newTaskRunner(TaskSource tasks, BooleanSupplier sliceOver) {
        return new TaskRunner(
                program, tasks, sliceOver, nanoClock, tuning.sliceNs(), tuning.pollQuantum(), tuning.roundTrips());
    }
}
