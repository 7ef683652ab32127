package idem.cluster.client;

import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;

/**
 * Reads runs and their saved results from the leader. It throws rather than answer for a run of which a disk knows
 * better. It is thread-safe.
 */
final class RunWatcher {
    private static final Duration WATCH_WAIT = Duration.ofMillis(500);

    private final LeaderClient line;
    private volatile boolean refusesDoubts = true;

    RunWatcher(LeaderClient line) {
        this.line = line;
    }

    void leaveDoubtsToCaller() {
        refusesDoubts = false;
    }

    RunStatus numbered(long run) {
        RunStatus status = page(run, Integer.MAX_VALUE, Duration.ZERO).status();
        refuseDoubtsAboutNumber(run);
        return status;
    }

    Reply.Watched watch(long run, int knownResults, Duration wait) {
        Reply.Watched news = page(run, knownResults, wait);
        RunStatus status = news.status();
        // Whoever follows a run is checked at the start and at the end, since a status is dear in a large cluster.
        if (status.phase() != Phase.RUNNING || knownResults <= 0 || knownResults > status.results()) {
            refuseDoubtsAbout(status);
        }
        return news;
    }

    RunStatus await(long run, String identity, ObjIntConsumer<SavedResult> onResult, Consumer<RunStatus> onStatus) {
        ResultStream follower = new ResultStream(identity, onResult);
        int known = 0;
        while (true) {
            if (Thread.currentThread().isInterrupted()) {
                throw new ClusterException("interrupted while waiting for run " + run);
            }
            Reply.Watched news = page(run, known, WATCH_WAIT);
            if (news.status().phase() != Phase.RUNNING || news.status().results() < known) {
                // A count is a place in one history. One that was restored from a backup saves in another order.
                news = allPages(run);
                known = 0;
            }
            follower.take(news);
            known += news.results().size();
            onStatus.accept(news.status());
            if (news.status().phase() != Phase.RUNNING) {
                RunStatus end = news.status();
                refuseIf(cluster -> cluster.doubtAboutResults(end), identity);
                return end;
            }
        }
    }

    Reply.Watched listing(long run) {
        Reply.Watched listing = allPages(run);
        refuseDoubtsAbout(listing.status());
        return listing;
    }

    /** A witness that has vouched for a run's end need not be asked again, which takes a list of all runs, unless the run has changed. */
    Reply.Watched listingAfter(RunStatus end) {
        Reply.Watched listing = allPages(known ->
                checked(end.id(), line.rememberedAnswer(new Request.Watch(end.id(), known, 0), Reply.Watched.class)));
        RunStatus now = listing.status();
        boolean isAsVouched = now.identity().equals(end.identity())
                && now.phase() != Phase.RUNNING
                && now.phase() == end.phase()
                && now.results() == end.results()
                && now.error().equals(end.error());
        if (!isAsVouched) {
            return listing(end.id());
        }
        refuseDoubtsAbout(now);
        return listing;
    }

    void refuseDoubtsAboutNumber(long run) {
        refuseIf(cluster -> cluster.doubtAboutNumber(run));
    }

    private Reply.Watched allPages(long run) {
        return allPages(known -> page(run, known, Duration.ZERO));
    }

    private static Reply.Watched allPages(IntFunction<Reply.Watched> pageAfter) {
        Map<String, SavedResult> results = new LinkedHashMap<>();
        List<Integer> agesMs = new ArrayList<>();
        String identity = null;
        while (true) {
            int known = results.size();
            Reply.Watched page = pageAfter.apply(known);
            page.results().forEach(result -> results.put(result.name(), result));
            agesMs.addAll(page.agesMs());
            boolean wentBack = results.size() != known + page.results().size()
                    || results.size() > page.status().results()
                    || !page.status().identity().equals(identity);
            identity = page.status().identity();
            if (known > 0 && wentBack) {
                results.clear();
                agesMs.clear();
            } else if (results.size() >= page.status().results()) {
                return new Reply.Watched(page.status(), List.copyOf(results.values()), agesMs, page.voters());
            }
        }
    }

    private Reply.Watched page(long run, int knownResults, Duration wait) {
        return checked(run, line.answerTo(new Request.Watch(run, knownResults, wait.toMillis()), Reply.Watched.class));
    }

    private Reply.Watched checked(long run, Reply reply) {
        if (reply instanceof Reply.Refused refused) {
            if (refused.equals(Reply.Refused.noSuchRun(run))) {
                refuseDoubtsAboutNumber(run);
            }
            throw new ClusterException(refused.why());
        }
        Reply.Watched news = (Reply.Watched) reply;
        line.follow(news);
        return news;
    }

    private void refuseDoubtsAbout(RunStatus run) {
        refuseIf(
                cluster -> cluster.doubtAboutNumber(run.id()).or(() -> cluster.doubtAboutResults(run)), run.identity());
    }

    private void refuseIf(Function<ClusterStatus, Optional<String>> doubt, String... runs) {
        if (refusesDoubts) {
            doubt.apply(line.outline(runs)).ifPresent(why -> {
                throw new ClusterException(why);
            });
        }
    }
}
