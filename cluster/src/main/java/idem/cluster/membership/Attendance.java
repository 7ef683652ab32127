package idem.cluster.membership;

import idem.cluster.control.Seats;
import idem.cluster.ledger.Applicant;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.net.ClusterConfig;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node in touch with the leader, on a thread of its own. The leader holds each heartbeat until it has news or
 * a moment has passed, and the next follows at once, so news is pushed and an idle node costs a few messages a second.
 */
public final class Attendance implements AutoCloseable {
    /** What the node does about the news. Every call is made on the one thread. */
    public interface Listener {
        /** The node has a new number, and whatever it did under an old one is void. */
        void joined(NodeRecord self, long history) throws IOException;

        void viewed(Reply.View view);

        /** The cluster will not have this node. No call follows. */
        void refused(String why);
    }

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A leader that has answered before is more often slow than gone, and its successor would make itself known. */
    private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(8);

    /** Longer than the leader holds any heartbeat, and well short of the silence that it allows. */
    private static final Duration OVERDUE = Duration.ofMillis(1300);

    private static final Duration FIRST_PAUSE = Duration.ofMillis(25);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

    /** The voters are asked who leads about this often, at most, by a whole cluster that has lost its leader. */
    private static final int SEARCHES_PER_SECOND = 400;

    private static final Logger LOG = LoggerFactory.getLogger(Attendance.class);

    private final Applicant who;
    private final Calls calls;
    private final int founders;
    private final Seats seats;
    private final Listener listener;
    private final Directory directory = new Directory(this::askLeader);
    private final LeaderSearch search;
    private final Thread thread =
            Thread.ofPlatform().name("attendance").daemon().unstarted(this::run);

    /** A leader that has made itself known since the thread last looked. */
    private final AtomicReference<@Nullable Leader> announced = new AtomicReference<>();

    private volatile CompletableFuture<?> awaited = new CompletableFuture<>();
    private volatile @Nullable Leader leader;
    private volatile boolean answered;
    private volatile boolean closed;
    private @Nullable NodeRecord self;
    private boolean retrying;
    private long history;
    private long version;
    private Duration pause = FIRST_PAUSE;

    public Attendance(ClusterConfig config, Applicant who, long history, Calls calls, Seats seats, Listener listener) {
        this.who = who;
        this.history = history;
        this.calls = calls;
        this.founders = config.founders().size();
        this.seats = seats;
        this.listener = listener;
        this.search = new LeaderSearch(config, calls, directory);
    }

    public void start() {
        thread.start();
    }

    public Directory directory() {
        return directory;
    }

    /** Returns the node that was last believed to lead. */
    public @Nullable Leader lastLeader() {
        return leader;
    }

    /** Returns the leader only if it answered the last heartbeat, so that nodes don't keep a dead one's name alive. */
    public @Nullable Leader currentLeader() {
        return answered ? leader : null;
    }

    public void announce(Leader claimant) {
        Leader known = currentLeader();
        if (known == null || claimant.term() > known.term()) {
            announced.set(claimant);
            awaited.cancel(false);
        }
    }

    @Override
    public void close() {
        closed = true;
        awaited.cancel(false);
        if (thread.isAlive()) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void run() {
        while (!closed) {
            try {
                attend();
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                answered = false;
                LOG.warn("{}: could not act on the leader's news, and will ask again", who.address(), e);
                sleep(LONGEST_PAUSE);
            }
        }
    }

    private void attend() throws IOException {
        Leader target = announced.getAndSet(null);
        if (target == null) {
            target = answered || retrying
                    ? leader
                    : await(search.find()).flatMap(found -> found).orElse(null);
        }
        boolean wasAnswered = answered;
        answered = target != null && exchange(target);
        // A connection may merely have been reset, so the same leader is tried once more before any search.
        retrying = wasAnswered && !answered;
        if (answered) {
            search.succeeded();
            pause = FIRST_PAUSE;
        } else if (!retrying) {
            sleep(pause.plus(turnInCrowd()));
            pause = Collections.min(List.of(pause.plus(pause.dividedBy(2)), LONGEST_PAUSE));
        }
    }

    /** The voters have an election to hold, and would be kept from it if every node asked them at once. */
    private Duration turnInCrowd() {
        int nodes = seats.held().isEmpty() ? Math.max(founders, directory.live().size()) : 0;
        long meanMs = 1000L * nodes / SEARCHES_PER_SECOND;
        return Duration.ofMillis(meanMs / 2 + ThreadLocalRandom.current().nextLong(meanMs + 1));
    }

    /** Joins or sends a heartbeat, and says whether a leader answered. */
    private boolean exchange(Leader target) throws IOException {
        Request request = self == null
                ? new Request.Join(who, history)
                : new Request.Heartbeat(
                        self.disk(), who.life(), version, answered, seats.held(), seats.serving(target.term()));
        CompletableFuture<Reply> reply = calls.send(target.address(), request, answered ? HEARTBEAT_TIMEOUT : TIMEOUT);
        if (answered && self != null) {
            excuseWhileSwamped(target, new Request.Swamped(self.disk(), who.life()), reply);
        }
        switch (await(reply).orElse(null)) {
            case Reply.Joined joined -> {
                leader = target;
                listener.joined(joined.self(), joined.history());
                self = joined.self();
                history = joined.history();
                return true;
            }
            case Reply.View view
            when view.version() >= version -> {
                leader = view.leader();
                directory.update(view.changed());
                search.votersAre(view.voters());
                seats.heardFromLeader(view.retiredSeats());
                listener.viewed(view);
                version = view.version();
                return true;
            }
            case Reply.Stranger _ -> self = null;
            case Reply.Refused refused -> {
                closed = true;
                listener.refused(refused.why());
            }
            case null, default -> {}
        }
        return false;
    }

    /** It ends with the heartbeat's timeout, so a node that hears all but the leader is still found out. */
    private void excuseWhileSwamped(Leader target, Request.Swamped excuse, CompletableFuture<Reply> reply) {
        while (!reply.isDone() && !closed && announced.get() == null) {
            var _ = await(reply.copy().orTimeout(OVERDUE.toNanos(), TimeUnit.NANOSECONDS));
            if (!reply.isDone() && calls.isSwamped()) {
                var _ = calls.send(target.address(), excuse, TIMEOUT);
            }
        }
    }

    private CompletableFuture<Reply> askLeader(Request.ForLeader request) {
        Leader known = leader;
        return known == null
                ? CompletableFuture.failedFuture(new IOException("this node has not found the leader yet"))
                : calls.send(known.address(), request, TIMEOUT.multipliedBy(2));
    }

    private void sleep(Duration time) {
        var _ = await(new CompletableFuture<>().orTimeout(time.toNanos(), TimeUnit.NANOSECONDS));
    }

    /** Waits for a value, but gives up if it fails, if a leader makes itself known, or if the node stops. */
    private <T> Optional<T> await(CompletableFuture<T> future) {
        awaited = future;
        if (closed || announced.get() != null) {
            return Optional.empty();
        }
        try {
            return Optional.of(future.join());
        } catch (CompletionException | CancellationException e) {
            return Optional.empty();
        }
    }
}
