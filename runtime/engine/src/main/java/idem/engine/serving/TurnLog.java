package idem.engine.serving;

import idem.engine.channels.ChannelTap;
import idem.engine.protocol.TurnEnd;
import idem.engine.trace.RunClock;
import idem.verifier.program.ObjectIds;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how a shard's latest turns ended. A run and its twin end many turns after the same requests, so their logs show
 * where they parted, far more closely than a history's milestones do.
 */
public final class TurnLog implements TurnObserver {
    private static final int MOST_TURNS = 1 << 14;

    private final Population population;
    private final int incarnation;
    private final RunClock clock;
    private final Map<Long, ChannelTap> taps = new HashMap<>();
    private final BitSet tappedFromBirth = new BitSet();
    private final FormerTurns.Stay stay;
    private @Nullable ChannelTap current;
    private long beganUs;
    private long sentBefore;

    private TurnLog(Population population, int incarnation, RunClock clock, FormerTurns.Stay stay) {
        this.population = population;
        this.incarnation = incarnation;
        this.clock = clock;
        this.stay = stay;
    }

    public static void attach(Population population, int incarnation, RunClock clock, FormerTurns keeper) {
        if (population.observer == null) {
            population.observer = new TurnLog(population, incarnation, clock, keeper.begin());
        }
    }

    /** Leaves the log, if there is one, to the node. The shard must take no more turns. */
    public static void leave(Population population) {
        if (population.observer instanceof TurnLog log) {
            log.stay.leftUs = log.clock.nowUs();
        }
    }

    /** Lists at {@code most} so many of the last turns to have ended by then. */
    static List<TurnEnd> latest(Population population, long untilUs, int most) {
        return population.observer instanceof TurnLog log ? log.stay.latest(untilUs, most) : List.of();
    }

    @Override
    public void beginTurn(ActiveObject object) {
        boolean isFirst = !ObjectIds.isChild(object.id) && !taps.containsKey(object.id);
        current = ObjectIds.isChild(object.id) ? null : taps.computeIfAbsent(object.id, _ -> new ChannelTap());
        beganUs = clock.nowUs();
        if (current != null && object.served == 0 && object.suspended == null) {
            tappedFromBirth.set((int) object.id);
        } else if (current != null && isFirst) {
            // Its counts begin again here, and what it sends in its very first turn must be lined up with the other
            // side's too.
            log(object, current);
        }
        sentBefore = current == null ? 0 : current.sent.count();
        population.sends().tap(current);
    }

    @Override
    public void endTurn(ActiveObject object) {
        if (current != null && (object.suspended == null || current.sent.count() > sentBefore)) {
            log(object, current);
        }
        current = null;
        population.sends().tap(null);
    }

    private void log(ActiveObject object, ChannelTap tap) {
        if (stay.turns.size() == MOST_TURNS) {
            stay.turns.removeFirst();
        }
        stay.turns.addLast(new TurnEnd(
                (int) object.id,
                incarnation,
                object.served,
                object.suspended == null,
                object.history,
                tap.sent.count(),
                tap.sent.hash(),
                tappedFromBirth.get((int) object.id) && tap.isWhole(),
                beganUs));
    }
}
