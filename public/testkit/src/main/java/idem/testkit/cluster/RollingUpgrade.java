package idem.testkit.cluster;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Restarts the servers one by one on the next build, in a random order, with notice or without. It does not wait for the cluster to
 * settle in between. Some upgrades are called off half way, and the servers then go back.
 */
final class RollingUpgrade {
    private static final Duration GRACE = Duration.ofSeconds(5);

    private record Step(Server server, int build) {}

    private final World world;
    private final Queue<Step> steps = new ArrayDeque<>();

    RollingUpgrade(World world) {
        this.world = world;
        List<Server> order = world.dice.shuffled(world.servers);
        boolean isCalledOff = world.dice.oneIn(4);
        List<Server> upgraded = isCalledOff ? order.subList(0, world.dice.between(1, order.size())) : order;
        upgraded.forEach(server -> steps.add(new Step(server, 1)));
        if (isCalledOff || world.dice.oneIn(4)) {
            world.dice.shuffled(upgraded).forEach(server -> steps.add(new Step(server, isCalledOff ? 0 : 2)));
        }
        awaitNext();
    }

    boolean isOver() {
        return steps.isEmpty();
    }

    private void awaitNext() {
        if (!steps.isEmpty()) {
            world.timeline.after(world.dice.upTo(world.conditions.faultGapNs()), () -> stop(steps.element()));
        }
    }

    private void stop(Step step) {
        SimulatedNode node = step.server().node;
        if (node != null && world.dice.oneIn(4)) {
            var _ = node.member.membership().leave(GRACE);
            world.timeline.after(world.dice.upTo(GRACE.toNanos()), () -> restart(step));
        } else {
            restart(step);
        }
    }

    private void restart(Step step) {
        world.coverage.count("fault: restart on another build");
        world.kill(step.server(), true);
        step.server().build = step.build();
        world.boot(step.server());
        steps.remove();
        awaitNext();
    }
}
