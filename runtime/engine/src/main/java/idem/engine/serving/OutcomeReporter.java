package idem.engine.serving;

import idem.engine.channels.Inbox;
import idem.engine.plan.LoadedProgram;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.Failure;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.Wait;
import idem.verifier.program.ObjectIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Says what a shard's objects did, and what they are left waiting for. */
public final class OutcomeReporter {
    private OutcomeReporter() {}

    /**
     * Returns the shard's part of the outcome. No object may be awake.
     *
     * @param unpublished by object, a result that it has appended to and not published
     */
    public static Report.Ended of(int shard, Population population, Map<Long, String> unpublished) {
        List<History> histories = new ArrayList<>();
        Children children = population.retired;
        List<Failure> failures = new ArrayList<>();
        List<Wait> waits = new ArrayList<>();
        for (ActiveObject object : population.objects()) {
            if (ObjectIds.isChild(object.id)) {
                children = children.plus(Children.of(object.id, object.served, object.history));
            } else {
                histories.add(new History(object.name(), object.served, object.history, object.milestones));
            }
            Wait wait = waitOf(object, population.program());
            if (object.failure != null) {
                failures.add(object.failure);
            } else if (wait != null) {
                waits.add(wait);
            } else if (unpublished.containsKey(object.id)) {
                waits.add(new Wait(object.id, object.name(), Wait.unpublished(unpublished.get(object.id)), ""));
            }
        }
        int[] ids = population.objects().stream()
                .filter(object -> !ObjectIds.isChild(object.id))
                .mapToInt(object -> (int) object.id)
                .toArray();
        return new Report.Ended(
                shard,
                ids,
                new Outcome(
                        histories,
                        children,
                        population.requestsByMethod(),
                        failures,
                        waits,
                        population.thrown,
                        population.traces),
                TapeRoles.profilesOf(population));
    }

    public static Report.Histories soFar(int shard, Population population, Direction.SendHistories asked) {
        List<ActiveObject> wired = population.objects().stream()
                .filter(object -> !ObjectIds.isChild(object.id))
                .toList();
        List<History> histories = wired.stream()
                .map(object -> new History(
                        object.name(), object.served, object.suspended == null ? object.history : 0, object.milestones))
                .toList();
        return new Report.Histories(
                new Report.Ended(
                        shard,
                        wired.stream().mapToInt(object -> (int) object.id).toArray(),
                        new Outcome(histories, Children.NONE, Map.of(), List.of(), List.of())),
                TurnLog.latest(population, asked.untilUs(), asked.mostTurns()));
    }

    static @Nullable Wait waitOf(ActiveObject object, LoadedProgram program) {
        Suspended request = object.suspended;
        if (request != null) {
            String awaited = object.awaitedFuture != null
                    ? object.awaitedFuture.origin()
                    : sender(request.awaitedSender(), program);
            return new Wait(object.id, object.name(), awaited, request.frames().location());
        }
        boolean queued = Arrays.stream(object.inboxes).anyMatch(Inbox::hasRequest)
                || (object.fromSelf != null && object.fromSelf.hasRequest())
                || (object.fromWiring != null && object.fromWiring.hasRequest())
                || (object.merge != null && object.merge.countSorted() > 0);
        if (!queued && TapeRoles.isSatisfied(object)) {
            return null;
        }
        long sender = object.merge != null ? object.merge.awaitedSender() : object.chosen;
        return new Wait(object.id, object.name(), sender(sender, program), "");
    }

    private static String sender(long id, LoadedProgram program) {
        return program.isWired(id) ? Wait.requestFrom(program.nameOf(id)) : Wait.nobody();
    }
}
