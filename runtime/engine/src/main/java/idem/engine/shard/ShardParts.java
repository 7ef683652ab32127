package idem.engine.shard;

import idem.engine.blocks.Blocks;
import idem.engine.channels.BatchAssembler;
import idem.engine.channels.BatchReceiver;
import idem.engine.channels.ChannelCollector;
import idem.engine.channels.ChannelTable;
import idem.engine.channels.ReplayPacer;
import idem.engine.channels.SendTable;
import idem.engine.channels.Surges;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.futures.FutureTable;
import idem.engine.futures.Subscriptions;
import idem.engine.futures.ValueBatch;
import idem.engine.links.Links;
import idem.engine.plan.LoadedProgram;
import idem.engine.protocol.DeadlockProbe;
import idem.engine.protocol.Direction;
import idem.engine.serving.Population;
import idem.engine.serving.Services;
import idem.engine.serving.StallFinder;
import idem.engine.skipping.TapeDeck;
import idem.engine.snapshot.Paging;
import idem.engine.tasks.OwnTask;
import idem.engine.tasks.Recall;
import idem.engine.tasks.TaskQueue;
import idem.engine.trace.Traced;
import idem.engine.trace.Tracer;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** The pieces of one incarnation of a shard, wired to each other. */
final class ShardParts {
    /** It is made beforehand, since the heap may be full when it is needed. */
    private final ShardCancellation cancellation = new ShardCancellation();

    final int index;
    final int incarnation;
    final ShardEnvironment world;
    final Driver driver;
    final Paging paging;
    final Tracer tracer;
    final Links links;
    final Subscriptions subscriptions;
    final FutureTable futures;
    final BatchAssembler assembler;
    final LoadGauge gauge;
    final Blocks blocks = new Blocks();
    final ChannelTable channelTable;
    final SendTable sends;
    final ReplayPacer replayPacer;
    final BatchReceiver batchReceiver;
    final ChannelCollector collector;
    final Population population;
    final Results results;
    final TaskQueue tasks;
    final Services services;
    final StallFinder stalls;
    final Meter meter = new Meter();

    ShardParts(int index, RunView runView, ShardEnvironment world, Surges surges, Driver driver) {
        this.index = index;
        this.world = world;
        this.driver = driver;
        // The image of a state that has filled the heap would keep the node collecting garbage until it restarted.
        paging = world.tuning().paging().polling(this::leaveIfDismissed);
        LoadedProgram program = world.program();
        tracer = new Tracer(world.trace(), program, driver.birth(), this::latestObject);
        long startNs = world.nanoClock().getAsLong();
        links = new Links(
                index,
                runView.owners(),
                runView.standing().committed(),
                world.coalescer(),
                world.pages(),
                world.tuning().cores(),
                world.trace().clock(),
                world.nanoClock(),
                startNs);
        incarnation = runView.owners().get(index).incarnation();
        subscriptions = new Subscriptions(
                new ValueBatch.Origin(index, incarnation),
                links.taint(),
                world.relay(),
                tracer,
                world.nanoClock(),
                driver::isDismissed);
        futures = new FutureTable(
                program.values(), world.sharedParts(), id -> program.shardOf(id) == index, subscriptions, this::await);
        assembler = new BatchAssembler(index, links, tracer);
        gauge = new LoadGauge(index, links::takeTraffic, startNs);
        // What a skipped object would be sent is dropped where it is sent, and what it would send is fed where it is
        // served.
        LongToIntFunction shardOf = id -> program.isMuted(id) ? index : program.shardOf(id);
        channelTable = new ChannelTable(
                index,
                shardOf,
                futures,
                blocks,
                assembler,
                world.tuning().queueBytes(),
                world.tuning().paging().threads(),
                world.nanoClock());
        channelTable.discardFor(program::isMuted);
        sends = new SendTable(
                index,
                shardOf,
                program::nameOf,
                futures,
                blocks,
                channelTable,
                assembler,
                surges.new Surge(),
                world.tuning().queueBytes());
        replayPacer = new ReplayPacer(links, world.tuning().queueBytes(), world.nanoClock());
        batchReceiver = new BatchReceiver(channelTable, assembler, subscriptions, links, replayPacer, tracer);
        collector = new ChannelCollector(sends, links);
        population = new Population(
                program,
                channelTable,
                sends,
                collector,
                futures,
                tracer,
                new TapeDeck(world.cache(), program.tapeSalt(), driver::post, this::giveUpPlan),
                world.tuning().queueBytes());
        channelTable.tell(population, sends);
        results = new Results(index, incarnation, links.taint(), world, driver, tracer);
        tasks = new TaskQueue(
                futures,
                this::awaitTask,
                population::taskThrew,
                world.tuning().queueBytes(),
                world.tuning().sliceNs());
        if (world.cache() != null) {
            tasks.use(new Recall(tasks, world.cache(), program, world.tuning().queueBytes(), driver::post, this::fail));
        }
        futures.sightings().beforeHearing(tasks::nameAll);
        services = new Services(population, tasks, results);
        stalls = new StallFinder(index, population, this::passOn);
    }

    long nowNs() {
        return world.nanoClock().getAsLong();
    }

    int homeOf(FutureName name) {
        return world.program().shardOf(name.caller());
    }

    boolean hasAwakeObjects() {
        return population.awake() > 0;
    }

    /** Says whether its objects must wait for some of their tasks to finish, or for chunks of their results to be stored. */
    boolean isCrowded() {
        return tasks.isCrowded() || results.isCrowded();
    }

    private @Nullable Traced latestObject() {
        return services.traced();
    }

    private void passOn(DeadlockProbe probe, int shard) {
        world.network().toHost(links.nodeOf(shard), new Direction.Inquire(shard, probe).toPacket());
    }

    private void await(Cell future) {
        services.await(future);
    }

    private void giveUpPlan(String why) {
        driver.fail(why, cancellation);
        throw cancellation;
    }

    private void fail(String why) {
        driver.fail(why, new IllegalStateException(why));
        throw cancellation;
    }

    private void awaitTask(OwnTask task) {
        services.await(task);
    }

    void leaveIfDismissed() {
        if (driver.isDismissed()) {
            throw cancellation;
        }
    }

    String nameOf(long id) {
        return world.program().isWired(id) ? world.program().nameOf(id) : id < 0 ? "the wiring" : "child " + id;
    }
}
