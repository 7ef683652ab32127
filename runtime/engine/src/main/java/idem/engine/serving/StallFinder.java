package idem.engine.serving;

import idem.engine.channels.BlockedChannels;
import idem.engine.channels.Channel;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.protocol.DeadlockProbe;
import idem.engine.protocol.WaitForEdge;
import idem.verifier.program.ObjectIds;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stalls of flow control that only some objects are in, while others keep the run from being quiet.
 *
 * <p>An object that can't move waits for just one other. So a {@link DeadlockProbe} follows those waits from a sender that has long
 * been held back. It is dropped at an object that can move, or that has already sent what is awaited. If it comes back to that
 * sender, the sender is given more, as it would be once the whole run stood still. One that only waits behind a stall is not, since
 * nothing that it sent would undo it, and its queue would grow for as long as the stall lasts.
 *
 * <p>A probe is in no log, and counts as no activity. One that is lost is made again after the next commit.
 */
public final class StallFinder {
    /** A quiet run has undone its stall by then. */
    private static final int COMMITS_BEFORE_INQUIRY = 4;

    private static final int MOST_STEPS = 1 << 12;

    private final int shard;
    private final Population population;
    private final BlockedChannels blockedChannels;
    private final ObjIntConsumer<DeadlockProbe> toShard;

    public StallFinder(int shard, Population population, ObjIntConsumer<DeadlockProbe> toShard) {
        this.shard = shard;
        this.population = population;
        this.toShard = toShard;
        blockedChannels = new BlockedChannels(population.sends());
    }

    public void commit() {
        Set<Long> longHeld = new HashSet<>();
        for (ActiveObject object : population.heldObjects()) {
            if (++object.commitsHeld >= COMMITS_BEFORE_INQUIRY) {
                longHeld.add(object.id);
            }
        }
        blockedChannels.keepOnly(longHeld).forEach(lacked -> pursue(DeadlockProbe.into(lacked)));
    }

    /** Takes a probe as far as this shard can. */
    public void pursue(DeadlockProbe received) {
        for (DeadlockProbe probe = received; probe.steps() <= MOST_STEPS; ) {
            int home = population.program().shardOf(probe.latest().object());
            if (home != shard) {
                toShard.accept(probe, home);
                return;
            }
            if (probe.latest() instanceof WaitForEdge.Standstill) {
                conclude(probe.lacked());
                return;
            }
            WaitForEdge next = behind(probe.latest(), probe.lacked().sender());
            if (next == null || next.equals(probe.earlier())) {
                return;
            }
            probe = probe.then(next);
        }
    }

    private void conclude(WaitForEdge.Credit lacked) {
        ActiveObject sender = population.find(lacked.sender());
        if (sender != null && sender.heldBy != null && !sender.queued && sender.commitsHeld >= COMMITS_BEFORE_INQUIRY) {
            blockedChannels.hearStuck(lacked, sender.heldBy);
        }
    }

    /** Returns what keeps an obstacle from being removed, or null if perhaps nothing does. */
    private @Nullable WaitForEdge behind(WaitForEdge obstacle, long asker) {
        return switch (obstacle) {
            case WaitForEdge.Credit credit
            when blockedChannels.isOnItsWay(credit) || hasHalted(credit.object()) -> null;
            case WaitForEdge.Words words when blockedChannels.areOnTheirWay(words) -> null;
            case WaitForEdge.Value(long caller, long number) -> obstacleOf(new FutureName(caller, number));
            default -> obstacleOf(population.find(obstacle.object()), asker);
        };
    }

    /** Such an object serves nothing, but gives credit for all that comes. */
    private boolean hasHalted(long id) {
        ActiveObject object = population.find(id);
        return object != null && object.failure != null;
    }

    private @Nullable WaitForEdge obstacleOf(@Nullable ActiveObject object, long asker) {
        if (object == null
                || population.isReady(object)
                || population.futures().borrowed().holdsBlanks(object.id)) {
            return null;
        }
        if (object.heldBy != null) {
            if (object.id == asker) {
                return new WaitForEdge.Standstill(asker);
            }
            return blockedChannels.mayBeFreedByOthers(object.id) ? null : BlockedChannels.creditFor(object.heldBy);
        }
        Suspended request = object.suspended;
        if (request != null && request.reason() != Suspended.Reason.SERVE) {
            return object.awaitedFuture == null ? null : valueOf(object.awaitedFuture.awaited());
        }
        long sender = request != null ? request.awaitedSender() : senderAwaitedBy(object);
        return sender < 0 ? null : blockedChannels.wordsFor(Channel.requests(sender, object.id));
    }

    private static long senderAwaitedBy(ActiveObject object) {
        if (object.failure != null) {
            return ActiveObject.NOBODY;
        }
        if (object.merge != null) {
            return object.merge.awaitedSender();
        }
        if (object.chosen != ActiveObject.NOT_CHOSEN) {
            return object.chosen;
        }
        return object.inboxes.length == 0 ? ActiveObject.NOBODY : object.inboxes[0].sender();
    }

    private @Nullable WaitForEdge obstacleOf(FutureName future) {
        Cell cell = population.futures().withoutValue(future);
        if (cell == null) {
            return null;
        }
        if (!cell.awaited().equals(future)) {
            return valueOf(cell.awaited());
        }
        if (population.isYetToMake(future)) {
            return new WaitForEdge.Replay(future.caller());
        }
        OptionalLong callee = cell.isOfTask() ? OptionalLong.empty() : calleeOf(future.caller(), cell.callee());
        return callee.isEmpty()
                ? null
                : blockedChannels.wordsFor(new Channel(callee.getAsLong(), future.caller(), true));
    }

    /** An object calls only itself, its children and wired objects, of which one may have the name of such a child. */
    private OptionalLong calleeOf(long callerId, String name) {
        ActiveObject caller = population.find(callerId);
        if (caller != null && caller.name().equals(name)) {
            return OptionalLong.of(callerId);
        }
        boolean mayBeChild = ObjectIds.isChild(callerId)
                || (caller != null && caller.children > 0 && name.startsWith(caller.name() + "/"));
        OptionalLong wired = ObjectIds.isChild(callerId)
                ? OptionalLong.empty()
                : population.program().idOf(name);
        if (!mayBeChild) {
            return wired;
        }
        String number = name.substring(name.lastIndexOf('/') + 1);
        if (!number.matches("[0-9]{1,18}")) {
            return wired;
        }
        long child = ObjectIds.child(callerId, Long.parseLong(number));
        if (wired.isEmpty() || !blockedChannels.hasCalled(callerId, wired.getAsLong())) {
            return OptionalLong.of(child);
        }
        return blockedChannels.hasCalled(callerId, child) ? OptionalLong.empty() : wired;
    }

    private static WaitForEdge valueOf(FutureName future) {
        return new WaitForEdge.Value(future.caller(), future.number());
    }
}
