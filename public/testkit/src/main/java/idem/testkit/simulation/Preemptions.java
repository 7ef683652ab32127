package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;

import idem.engine.run.RunCommand;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the engine sees of rented machines: nodes that go one after another, with notice or without, and all checkpoints going at
 * once. It also stands in for the leader's keeping of fallbacks. It has dice of its own.
 */
final class Preemptions {
    private enum Kind {
        LOSSES_IN_TURN,
        NOTICE,
        ALL_WORKERS_LOST
    }

    private final Cluster cluster;
    private final Dice dice;

    Preemptions(Cluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
    }

    void begin() {
        keepFallbacks(dice.scale(SECOND / 2, 10 * SECOND));
        long atNs = 0;
        for (int left = dice.between(1, 6); left > 0; left--) {
            atNs += dice.upTo(2 * cluster.conditions.faultGapNs());
            cluster.timeline.after(atNs, () -> strike(dice.pick(List.of(Kind.values()))));
        }
    }

    private void keepFallbacks(long gapNs) {
        Leader leader = cluster.log.leader();
        if (leader != null) {
            RunCommand step = cluster.log.state().execution().fallbacks().stream()
                    .filter(fallback -> !fallback.secured())
                    .<RunCommand>map(fallback -> new RunCommand.SecureFallback(fallback.committed(), new TreeMap<>()))
                    .findAny()
                    .orElseGet(RunCommand.BeginFallback::new);
            leader.node.post(0, () -> {
                var _ = leader.propose(step);
            });
        }
        cluster.timeline.after(gapNs, () -> keepFallbacks(gapNs));
    }

    private void strike(Kind kind) {
        cluster.coverage.count("fault: " + kind.name().toLowerCase(Locale.ROOT).replace('_', ' '));
        switch (kind) {
            case LOSSES_IN_TURN -> loseInTurn(dice.between(2, 12), dice.scale(200 * MS, 4 * SECOND));
            case NOTICE ->
                anyNode().ifPresent(node -> {
                    node.draining = true;
                    cluster.timeline.after(dice.scale(100 * MS, 10 * SECOND), () -> restart(node.machine));
                });
            case ALL_WORKERS_LOST -> {
                cluster.storage.destroyAllButFallback();
                dice.shuffled(cluster.machines).stream()
                        .limit(dice.between(1, cluster.machines.size()))
                        .forEach(this::restart);
            }
        }
    }

    /** Some of the nodes only seem lost, and go on with the checkpoints that they were taking. */
    private void loseInTurn(int count, long gapNs) {
        anyNode().ifPresent(node -> {
            if (dice.oneIn(3)) {
                cluster.slandered.add(node);
                cluster.timeline.after(dice.upTo(gapNs), () -> cluster.slandered.remove(node));
            } else {
                restart(node.machine);
            }
        });
        if (count > 1) {
            cluster.timeline.after(gapNs, () -> loseInTurn(count - 1, gapNs));
        }
    }

    private Optional<Node> anyNode() {
        return dice.shuffled(cluster.running()).stream().findFirst();
    }

    private void restart(Machine machine) {
        cluster.crash(machine);
        cluster.timeline.after(dice.scale(50 * MS, 2 * SECOND), () -> cluster.boot(machine));
    }
}
