package idem.testkit.cluster;

import static idem.testkit.simulation.Timeline.SECOND;

import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.testkit.simulation.Dice;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Strikes a cluster as a cloud does: machines go for good, with or without notice, and empty ones come in their place. Workers go
 * at any time. Servers go only from a settled cluster, and at most a zone at once, which is what it promises to survive.
 */
final class RentedFaults {
    private static final int MOST_FAULTS = 8;

    private enum Kind {
        WORKERS_REPLACED_IN_TURN,
        ALL_WORKERS_LOST,
        WORKERS_GIVEN_NOTICE,
        WORKER_LONG_CUT_OFF,
        SERVER_REPLACED,
        SERVER_GIVEN_NOTICE,
        ZONE_AND_ALL_WORKERS_LOST
    }

    private final ClusterSimulation simulation;
    private final World world;
    private final Dice dice;
    private int left;

    RentedFaults(ClusterSimulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
        dice = world.dice;
        left = dice.between(1, MOST_FAULTS);
        awaitNext();
    }

    boolean areOver() {
        return left == 0;
    }

    private void awaitNext() {
        world.timeline.after(dice.upTo(world.conditions.faultGapNs()), () -> strike(dice.pick(List.of(Kind.values()))));
    }

    private void end() {
        if (--left > 0) {
            awaitNext();
        }
    }

    private void strike(Kind kind) {
        world.coverage.count("fault: " + kind.name().toLowerCase(Locale.ROOT).replace('_', ' '));
        List<Server> workers = world.workers();
        switch (kind) {
            case WORKERS_REPLACED_IN_TURN -> replaceInTurn(dice.between(2, 8), dice.scale(SECOND / 2, 4 * SECOND));
            case ALL_WORKERS_LOST -> lose(workers);
            case WORKERS_GIVEN_NOTICE ->
                giveNotice(workers.stream().filter(_ -> dice.oneIn(2)).toList());
            case WORKER_LONG_CUT_OFF -> {
                long durationNs = dice.scale(20 * SECOND, 60 * SECOND);
                world.partition(workers.stream().limit(1).toList(), durationNs);
                world.timeline.after(durationNs, this::end);
            }
            case SERVER_REPLACED -> onceSettled(server -> lose(List.of(server)));
            case SERVER_GIVEN_NOTICE -> onceSettled(server -> giveNotice(List.of(server)));
            case ZONE_AND_ALL_WORKERS_LOST ->
                onceSettled(server -> lose(world.servers.stream()
                        .filter(other -> other.worker || other.zone.equals(server.zone))
                        .toList()));
        }
    }

    private void replaceInTurn(int count, long gapNs) {
        world.workers().stream().limit(1).forEach(world::replace);
        world.timeline.after(gapNs, count > 1 ? () -> replaceInTurn(count - 1, gapNs) : this::end);
    }

    private void lose(List<Server> victims) {
        victims.forEach(world::destroy);
        world.timeline.after(dice.scale(SECOND / 10, 60 * SECOND), () -> rentInPlaceOf(victims));
    }

    private void giveNotice(List<Server> victims) {
        Duration grace = Duration.ofNanos(dice.scale(SECOND / 10, 30 * SECOND));
        var _ = CompletableFuture.allOf(victims.stream()
                        .map(victim -> world.giveNotice(victim, grace))
                        .toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> world.timeline.after(0, () -> rentInPlaceOf(victims)));
    }

    private void rentInPlaceOf(List<Server> victims) {
        victims.forEach(victim -> world.rent(victim.worker, victim.zone));
        end();
    }

    /** Draws a server for a fault, and often the leader's. */
    private void onceSettled(Consumer<Server> fault) {
        var _ = simulation.client.ask(new Request.Status(), Reply.Status.class).thenAccept(reply -> {
            if (simulation.isSettled(reply.status())) {
                world.timeline.after(
                        0,
                        () -> fault.accept(dice.oneIn(3) ? world.leader() : dice.pick(world.others(world.workers()))));
            } else {
                world.timeline.after(SECOND / 5, () -> onceSettled(fault));
            }
        });
    }
}
