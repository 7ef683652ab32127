package idem.testkit.cluster;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.RunOptions;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.run.Phase;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.Timeline;
import idem.testkit.simulation.Violation.Promise;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Further runs of the program, which compete with the first. They have priorities, are submitted twice under one key, are sometimes
 * cancelled, and fill heaps between them. Each would fit alone, so none may fail.
 */
final class Rivals {
    private static final int MOST_RIVALS = 4;
    private static final int MOST_FILLINGS = 5;
    private static final long LOOK_EVERY_NS = 100 * Timeline.MS;

    private final World world;
    private final Client client;
    private final Dice dice;
    private final Set<Long> cancelled = new HashSet<>();
    private int unanswered;
    private int fillings;

    Rivals(World world, Client client, Dice dice) {
        this.world = world;
        this.client = client;
        this.dice = dice;
        fillings = dice.between(0, MOST_FILLINGS);
        world.heapPercentPerRun = dice.between(10, 40);
        world.history.observe(this::committed);
        unanswered = 1;
        awaitFirstRun();
    }

    boolean areOver() {
        return unanswered == 0 && world.history.ledger().running().stream().allMatch(run -> run.id() == 1);
    }

    private void awaitFirstRun() {
        if (world.history.run().isEmpty()) {
            world.timeline.after(LOOK_EVERY_NS, this::awaitFirstRun);
            return;
        }
        unanswered = 0;
        for (int rival = dice.between(1, MOST_RIVALS); rival > 0; rival--) {
            var booking = new RunOptions("", "rival " + rival, dice.between(-1, 1));
            String code = dice.oneIn(2) ? "" : booking.key();
            submit(booking.key(), code, booking);
            submit(booking.key() + " again", code, booking);
        }
        fillSoon();
    }

    private void submit(String identity, String code, RunOptions booking) {
        unanswered++;
        world.timeline.after(
                dice.upTo(Timeline.SECOND),
                () -> client.submit(identity, code, booking, run -> {
                    if (dice.oneIn(8)) {
                        world.timeline.after(dice.upTo(2 * Timeline.SECOND), () -> cancel(run));
                    } else {
                        unanswered--;
                    }
                }));
    }

    private void cancel(long run) {
        cancelled.add(run);
        var _ = client.ask(new Request.Cancel(run), Reply.Done.class).thenRun(() -> unanswered--);
    }

    private void fillSoon() {
        world.timeline.after(dice.upTo(10 * LOOK_EVERY_NS), () -> {
            List<RunRecord> admitted = world.history.ledger().running().stream()
                    .filter(RunRecord::isAdmitted)
                    .toList();
            SimulatedNode node = dice.pick(world.servers).node;
            if (admitted.size() > 1 && node != null && fillings > 0) {
                fillings--;
                world.coverage.count("fault: heap filled by rivals");
                node.runOutOfMemory(dice.pick(admitted).id());
            }
            if (fillings > 0 && !areOver()) {
                fillSoon();
            }
        });
    }

    private void committed(LogEntry entry) {
        Ledger ledger = entry.ledger;
        if (ledger.runs().stream()
                        .map(run -> run.origin().booking().key())
                        .distinct()
                        .count()
                < ledger.runs().size()) {
            world.breach(Promise.P3).accept("one key made two runs");
        }
        ledger.runs().stream()
                .filter(run -> run.state().phase() == Phase.CANCELLED && !cancelled.contains(run.id()))
                .forEach(run -> world.breach(Promise.P5).accept("run " + run.id() + " was cancelled unasked"));
        if (entry.change instanceof Entry.Reissue(List<QueueTicket.Change> changes)) {
            changes.forEach(change -> judge(change, ledger));
        }
    }

    private void judge(QueueTicket.Change change, Ledger ledger) {
        RunRecord run = ledger.run(change.run()).orElseThrow();
        if (!run.ticket().equals(change.to())) {
            return;
        }
        if (change.to().attempt() > change.from().attempt()) {
            world.coverage.count(run.state().committedEpoch() > 0 ? "requeues with a checkpoint" : "requeues");
        } else if (change.from().queued() && run.isAdmitted()) {
            world.coverage.count("admissions");
            if (change.to().terms() == QueueTicket.Terms.REGULAR) {
                requireItsTurn(run, ledger);
            } else {
                world.coverage.count("admissions out of turn");
            }
        } else if (change.from().terms() == QueueTicket.Terms.TRIAL
                && change.to().terms() == QueueTicket.Terms.REGULAR) {
            world.coverage.count("runs that stayed after a trial");
            requireItsTurn(run, ledger);
        }
    }

    private void requireItsTurn(RunRecord run, Ledger ledger) {
        int priority = run.origin().booking().priority();
        ledger.running().stream()
                .filter(other -> other.isQueued() && !other.ticket().isHungry())
                .filter(other ->
                        other.id() < run.id() && other.origin().booking().priority() >= priority)
                .forEach(other -> world.breach(Promise.PROGRESS)
                        .accept("run " + run.id() + " left the queue before run " + other.id()));
    }
}
