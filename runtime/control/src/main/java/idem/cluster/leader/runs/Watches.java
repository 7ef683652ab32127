package idem.cluster.leader.runs;

import idem.cluster.leader.AwakeClock;
import idem.cluster.leader.Term;
import idem.cluster.leader.copies.SaveConfirmer;
import idem.cluster.leader.voters.VoterNotes;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers the clients that wait for runs. Only the control thread may call it.
 *
 * <p>A client may hear of a result once the disks have {@linkplain SaveConfirmer confirmed} it and the voters have {@linkplain VoterNotes
 * noted} it. While a run is being followed, both are done as its results are saved, side by side, and once for all clients. Whoever lacks some
 * of those results gets them at once: they are true whoever leads by now. Any other answer says that there is no more, and so first needs a majority
 * to confirm the leader.
 */
public final class Watches {
    /** A client asks again as soon as it has fetched what it was told of. */
    private static final long FOLLOWED_FOR_MS = 10_000;

    private enum Stage {
        READING,
        WAITING,
        CONFIRMING
    }

    private static final class Watcher {
        final Request.Watch watch;
        final long untilMs;
        final CompletableFuture<Reply> reply = new CompletableFuture<>();
        Stage stage = Stage.READING;

        Watcher(Request.Watch watch, long nowMs) {
            this.watch = watch;
            untilMs = nowMs + watch.waitMillis();
        }
    }

    /** A run that is being followed. */
    private static final class Feed {
        /** The latest of its records that clients may be told of. */
        @Nullable
        RunRecord confirmed;

        boolean isConfirming;
        long wantedAtMs;
    }

    private final Term term;
    private final AwakeClock clock;
    private final RunHandler runs;
    private final SaveConfirmer confirmations;
    private final VoterNotes notes;
    private final List<Watcher> watchers = new ArrayList<>();
    private final Map<Long, Feed> feeds = new LinkedHashMap<>();

    public Watches(Term term, AwakeClock clock, RunHandler runs, SaveConfirmer confirmations, VoterNotes notes) {
        this.term = term;
        this.clock = clock;
        this.runs = runs;
        this.confirmations = confirmations;
        this.notes = notes;
    }

    public CompletableFuture<Reply> answer(Request.Watch watch) {
        var watcher = new Watcher(watch, clock.millis());
        review(watcher, term.ledger());
        if (!watcher.reply.isDone()) {
            watchers.add(watcher);
            var _ = term.read()
                    .thenAccept(ledger -> {
                        watcher.stage = Stage.WAITING;
                        if (watch.waitMillis() > 0) {
                            feeds.computeIfAbsent(watch.run(), _ -> new Feed());
                        }
                        review(watcher, ledger);
                    })
                    .exceptionally(failure -> fail(watcher, failure));
        }
        return watcher.reply;
    }

    public void tick(Ledger ledger) {
        List.copyOf(watchers).forEach(watcher -> review(watcher, ledger));
        watchers.removeIf(watcher -> watcher.reply.isDone());
        feeds.entrySet()
                .removeIf(feed -> clock.millis() - feed.getValue().wantedAtMs > FOLLOWED_FOR_MS
                        || ledger.run(feed.getKey()).filter(Watches::onlyGrows).isEmpty());
        feeds.forEach((run, feed) -> confirmNews(feed, ledger.run(run).orElseThrow()));
    }

    public void close() {
        watchers.forEach(watcher -> watcher.reply.complete(new Reply.Redirect(null)));
    }

    /** A run that computes its results again may cut them anew. */
    private static boolean onlyGrows(RunRecord run) {
        return run.isRunning() && !run.recomputing();
    }

    private void review(Watcher watcher, Ledger ledger) {
        if (watcher.reply.isDone()) {
            return;
        }
        Request.Watch watch = watcher.watch;
        RunRecord run = ledger.run(watch.run()).orElse(null);
        Feed feed = run != null && onlyGrows(run) && watch.waitMillis() > 0 ? feeds.get(run.id()) : null;
        if (run != null && feed != null) {
            feed.wantedAtMs = clock.millis();
            confirmNews(feed, run);
            RunRecord confirmed = feed.confirmed;
            if (confirmed != null && isNewsTo(watch, confirmed)) {
                watcher.reply.complete(runs.page(watch, confirmed, ledger));
                return;
            }
        }

        boolean goesOn = run != null
                && run.isRunning()
                && clock.millis() < watcher.untilMs
                && (feed != null || !isNewsTo(watch, run));
        if (watcher.stage == Stage.WAITING && !goesOn) {
            watcher.stage = Stage.CONFIRMING;
            Reply reply = run == null ? Reply.Refused.noSuchRun(watch.run()) : runs.page(watch, run, ledger);
            CompletableFuture<Void> onDisks =
                    run == null ? CompletableFuture.completedFuture(null) : confirmations.of(run);
            var _ = notes.onceNoted(reply)
                    .thenAcceptBothAsync(onDisks, (noted, _) -> watcher.reply.complete(noted), term.loop())
                    .exceptionally(failure -> fail(watcher, failure));
        }
    }

    private static boolean isNewsTo(Request.Watch watch, RunRecord run) {
        return run.state().results().size() > watch.knownResults();
    }

    /** A round that fails is made again at the next tick. */
    private void confirmNews(Feed feed, RunRecord run) {
        RunRecord last = feed.confirmed;
        if (last != null && !last.ticket().equals(run.ticket())) {
            // Its place in the queue would be told wrongly.
            feed.confirmed = null;
        }
        int told = feed.confirmed == null ? 0 : feed.confirmed.state().results().size();
        if (!feed.isConfirming && run.state().results().size() > told) {
            feed.isConfirming = true;
            var _ = CompletableFuture.allOf(confirmations.of(run), notes.noted())
                    .whenCompleteAsync(
                            (_, failure) -> {
                                feed.isConfirming = false;
                                if (failure == null) {
                                    feed.confirmed = run;
                                    tick(term.ledger());
                                }
                            },
                            term.loop());
        }
    }

    private static @Nullable Void fail(Watcher watcher, Throwable failure) {
        watcher.reply.completeExceptionally(failure);
        return null;
    }
}
