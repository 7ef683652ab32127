package idem.engine.shard;

import idem.engine.insight.CoreActivity;
import idem.engine.replay.Sample;
import idem.engine.scheduling.Work;
import idem.engine.serving.ObjectInspector;
import idem.engine.serving.Server;
import idem.engine.tasks.TaskRunner;
import idem.engine.trace.WaitKind;

/** Runs a shard's objects and tasks a slice at a time, and accounts for the time that the shard has a thread. */
final class Slices {
    /** Others may cut a slice down to one part in so many. With less, a shard might get nothing done. */
    private static final int MOST_SHORTENING = 20;

    private static final int LONG_METHOD_SLICES = 64;

    /** A segment for each of so many channels costs about a quarter of a slice, on its whole way. */
    private static final int CHANNELS_PER_EXTRA_SLICE = 512;

    private static final int MOST_EXTRA_SLICES = 15;

    private final ShardParts parts;
    private final TaskRunner taskRunner;
    private final Server server;

    private volatile CoreActivity.Stage stage = CoreActivity.Stage.MESSAGES;
    private boolean inTasks;
    private long enteredNs;
    /** In all, the time that went on what had come, before a slice or without one. */
    private long receivingNs;
    /** Whether it has had a slice since it last gave the thread back. */
    private boolean sliced;

    private long sliceEndNs;
    private long computingSlices;
    private long lendableTaskNs;

    Slices(ShardParts parts) {
        this.parts = parts;
        taskRunner = parts.world.newTaskRunner(parts.tasks, this::isSliceOver);
        server = new Server(
                parts.population,
                parts.services,
                taskRunner,
                this::isSliceOver,
                parts.world.tuning().roundTrips());
    }

    /** Returns the time from which the shard is charged for its thread. */
    long enteredNs() {
        return enteredNs;
    }

    void offerTasksTo(Sample sample) {
        taskRunner.offerTo(sample);
    }

    long steps() {
        return server.steps();
    }

    /** Returns the time. */
    long beginSnapshot() {
        stage = CoreActivity.Stage.CHECKPOINT;
        long startNs = parts.nowNs();
        parts.tracer.begin(WaitKind.CHECKPOINT, startNs);
        return startNs;
    }

    /** Returns the time. A snapshot is no part of the shard's load. */
    long endSnapshot() {
        enteredNs = parts.nowNs();
        return enteredNs;
    }

    void leave() {
        long leftNs = parts.nowNs();
        receivingNs += sliced ? 0 : leftNs - enteredNs;
        sliced = false;
        parts.gauge.update(
                leftNs,
                new LoadGauge.Totals(
                        parts.meter.spent(leftNs - enteredNs), receivingNs, server.steps(), lendableTaskNs));
        parts.tracer.begin(nextWait(), leftNs);
    }

    void enter() {
        enteredNs = parts.nowNs();
        parts.tracer.begin(WaitKind.MESSAGES, enteredNs);
    }

    long run(Work work) {
        if (work == Work.TASKS && parts.tasks.size() > 0 && !parts.tasks.isHeldBack()) {
            beginSlice(work);
            int tasksBefore = parts.tasks.size();
            taskRunner.runSlice();
            long ranNs = parts.nowNs() - enteredNs;
            lendableTaskNs += parts.tasks.canLend() ? ranNs : 0;
            if (!parts.tasks.hasAwaited()) {
                parts.meter.ranAhead(ranNs);
            }
            computingSlices = parts.tasks.size() == tasksBefore && !parts.hasAwakeObjects() ? computingSlices + 1 : 0;
        } else if (work == Work.OBJECTS && parts.hasAwakeObjects()) {
            beginSlice(work);
            long stepsBefore = server.steps();
            server.runSlice(parts.world.tuning().pollQuantum());
            boolean onlyComputed =
                    server.steps() == stepsBefore + 1 && parts.hasAwakeObjects() && parts.assembler.isEmpty();
            computingSlices = onlyComputed ? computingSlices + 1 : 0;
        }
        turnToMessages();
        return parts.tracer.lookedNs() - enteredNs;
    }

    long runTurn(boolean entered, long startNs) {
        enteredNs = entered ? enteredNs : startNs;
        beginSlice(
                Work.OBJECTS,
                entered ? parts.nowNs() : startNs,
                parts.world.tuning().longTurnNs());
        server.runSlice(parts.world.tuning().pollQuantum());
        computingSlices = 0;
        long nowNs = parts.nowNs();
        stage = CoreActivity.Stage.MESSAGES;
        parts.tracer.begin(WaitKind.MESSAGES, nowNs);
        return nowNs;
    }

    long stepAside(long nowNs) {
        var _ = parts.meter.spent(nowNs - enteredNs);
        parts.tracer.begin(WaitKind.TURNS, nowNs);
        return nowNs;
    }

    long activity() {
        return server.steps() + taskRunner.steps() + parts.batchReceiver.segments() + parts.subscriptions.activity();
    }

    long computingSlices() {
        return computingSlices;
    }

    CoreActivity coreActivity() {
        CoreActivity.Stage now = stage;
        if (now != CoreActivity.Stage.OBJECTS) {
            return new CoreActivity(now, "", "");
        }
        return inTasks ? new CoreActivity(now, lastRunning(), "(tasks)") : ObjectInspector.running(parts.services);
    }

    String lastRunning() {
        return inTasks ? parts.nameOf(taskRunner.latestCaller()) : parts.services.lastRunning();
    }

    void turnToMessages() {
        if (stage != CoreActivity.Stage.MESSAGES) {
            stage = CoreActivity.Stage.MESSAGES;
            parts.tracer.begin(WaitKind.MESSAGES);
        }
    }

    /** Subscriptions need the time only roughly, so a long method's slices are spared two readings of the clock in six. */
    void flushSubscriptions() {
        boolean inLongMethod = !inTasks && computingSlices >= LONG_METHOD_SLICES;
        parts.subscriptions.flush(parts.links.checkpointed(), inLongMethod ? enteredNs : parts.nowNs());
    }

    private void beginSlice(Work work) {
        // Whole nodes may be waiting for a value that has just come, so it doesn't wait for the slice.
        flushSubscriptions();
        parts.links.flush();
        beginSlice(work, parts.nowNs(), parts.world.tuning().sliceNs());
    }

    private void beginSlice(Work work, long nowNs, long lengthNs) {
        receivingNs += nowNs - enteredNs;
        sliced = true;
        sliceEndNs = nowNs + lengthNs;
        inTasks = work == Work.TASKS;
        parts.tracer.begin(inTasks ? WaitKind.TASKS : WaitKind.RUNNING, nowNs);
        stage = CoreActivity.Stage.OBJECTS;
    }

    /** An object that has nothing to do is most often woken by an arrival, and then its wait counts for nothing. */
    private WaitKind nextWait() {
        if (parts.hasAwakeObjects() && parts.driver.isPaused()) {
            return WaitKind.MEMORY;
        }
        return parts.hasAwakeObjects() || parts.tasks.hasAwaited() ? WaitKind.CORE : WaitKind.FUTURE;
    }

    /** A turn that scatters requests over thousands of channels runs on, or each would get only a few at a time. */
    private long overtimeNs() {
        int slices = Math.min(parts.sends.writtenChannels() / CHANNELS_PER_EXTRA_SLICE, MOST_EXTRA_SLICES);
        return slices * parts.world.tuning().sliceNs();
    }

    private boolean isSliceOver() {
        parts.leaveIfDismissed();
        long nowNs = parts.nowNs();
        parts.tracer.sample(nowNs);
        long leftNs = sliceEndNs - nowNs;
        return leftNs + overtimeNs() <= 0
                || (!inTasks && parts.isCrowded())
                || (parts.driver.isHurried() && mayGiveUp(leftNs));
    }

    /** If every worker left its tasks for each message, their shards would send ever smaller batches, and so ever more messages. */
    private boolean mayGiveUp(long leftNs) {
        long sliceNs = parts.world.tuning().sliceNs();
        int workers = inTasks ? parts.driver.interruptibleWorkers() : 1;
        return sliceNs - leftNs > sliceNs * workers / MOST_SHORTENING;
    }
}
