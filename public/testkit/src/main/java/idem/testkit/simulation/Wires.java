package idem.testkit.simulation;

import java.util.HashMap;
import java.util.Map;

/** A model of the network. Packets keep their order and all arrive, except while a fault says otherwise. */
final class Wires {
    private static final int STRAGGLER_FACTOR = 40;
    private static final long LONG_CUT_NS = 5 * Timeline.SECOND;

    private final Timeline timeline;
    private final Dice dice;
    private final long latencyNs;
    private final Map<Integer, Wire> wires = new HashMap<>();
    private Weather weather = Weather.FAIR;

    /** The chances that a packet is lost, is repeated, and is held up while others pass it. */
    record Weather(double loss, double duplication, double reordering) {
        static final Weather FAIR = new Weather(0, 0, 0);
    }

    private static final class Wire {
        int cuts;
        int connection;
        long lastDueNs;
        long extraNs;
        long cutAtNs;
        long longCutEndedNs = Long.MIN_VALUE;
    }

    Wires(Timeline timeline, Dice dice, long latencyNs) {
        this.timeline = timeline;
        this.dice = dice;
        this.latencyNs = latencyNs;
    }

    void send(Machine from, Node to, Runnable arrival) {
        Wire wire = wire(from, to.machine);
        if (wire.cuts > 0 || dice.chance(weather.loss())) {
            return;
        }
        int connection = wire.connection;
        Runnable delivery = () -> {
            if (wire.connection == connection) {
                arrival.run();
            }
        };
        if (dice.chance(weather.duplication())) {
            to.post(dice.upTo(STRAGGLER_FACTOR * latencyNs), delivery);
        }
        if (dice.chance(weather.reordering())) {
            to.post(dice.upTo(STRAGGLER_FACTOR * latencyNs), delivery);
        } else {
            wire.lastDueNs = Math.max(wire.lastDueNs, timeline.nowNs() + wire.extraNs + dice.upTo(latencyNs));
            to.post(wire.lastDueNs - timeline.nowNs(), delivery);
        }
    }

    boolean reaches(Machine from, Machine to) {
        return wire(from, to).cuts == 0;
    }

    /** Says whether {@code from} would get an answer if it asked {@code to} now. */
    boolean canAsk(Machine from, Machine to) {
        return to.isResponsive() && reaches(from, to) && reaches(to, from);
    }

    void cut(Machine from, Machine to) {
        Wire wire = wire(from, to);
        if (wire.cuts++ == 0) {
            wire.cutAtNs = timeline.nowNs();
        }
    }

    void mend(Machine from, Machine to) {
        Wire wire = wire(from, to);
        wire.longCutEndedNs = lastLongCutNs(from, to);
        wire.cuts--;
    }

    /** Returns the last moment at which a wire had been cut for seconds without a break, or {@link Long#MIN_VALUE}. */
    long lastLongCutNs(Machine from, Machine to) {
        Wire wire = wire(from, to);
        long nowNs = timeline.nowNs();
        return wire.cuts > 0 && nowNs - wire.cutAtNs > LONG_CUT_NS ? nowNs : wire.longCutEndedNs;
    }

    void slowDown(Machine from, Machine to, long extraNs) {
        wire(from, to).extraNs = extraNs;
    }

    /** Loses whatever is on its way. */
    void reset(Machine from, Machine to) {
        wire(from, to).connection++;
    }

    void setWeather(Weather next) {
        weather = next;
    }

    private Wire wire(Machine from, Machine to) {
        return wires.computeIfAbsent(from.index * 1009 + to.index, _ -> new Wire());
    }
}
