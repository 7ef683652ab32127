package idem.cluster.client;

import idem.cluster.access.Change;
import idem.cluster.ledger.CommandId;
import idem.cluster.membership.Directory;
import idem.cluster.membership.LeaderSearch;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.LedgerPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.Disk;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Signed;
import idem.engine.run.Phase;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts requests to whichever node leads, through failovers, until its patience runs out. It is thread-safe. */
final class LeaderClient {
    private static final Duration OVERDUE = Duration.ofMillis(300);
    private static final Reply SILENCE = new Reply.Redirect(null);
    private static final Duration LEAST_PAUSE = Duration.ofMillis(25);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

    /** A pause is this part of the wait so far. So clients that pile up ask ever less often, and none loses much by that. */
    private static final int WAIT_PER_PAUSE = 20;

    private static final Duration FENCE_PAUSE = Duration.ofMillis(500);
    private static final Duration HINTS_EVERY = Duration.ofSeconds(2);
    /** How many of the first nodes an error describes. */
    private static final int MOST_NAMED = 7;

    private final ClusterConfig config;
    private final Calls calls;
    private final Duration patience;

    /** The leader's answers wait for the other voters, however far away. One that has failed is noticed sooner. */
    private final Duration timeout;

    private final Directory directory = new Directory(this::askLater);
    private final LeaderSearch search;
    private final RevocationRepeater revocations;
    private volatile @Nullable Leader leader;
    private volatile @Nullable Witness witness;
    private volatile @Nullable ClientMemory memory;
    private volatile Consumer<String> onOverdue = why -> {
        throw new ClusterException(why);
    };
    private volatile Consumer<ClusterStatus> onStatus = _ -> {};
    private volatile List<Address> voters = List.of();
    private volatile Supplier<List<Address>> hints = List::of;
    private ClusterGeneration generation = ClusterGeneration.FIRST;
    private CompletableFuture<?> refresh = CompletableFuture.completedFuture(null);
    private @Nullable Thread refresher;

    LeaderClient(ClusterConfig config, Calls calls, Loop loop, Duration patience) {
        this.config = config;
        this.calls = calls;
        this.patience = patience;
        this.timeout = Duration.ofMillis(
                Math.clamp(patience.toMillis(), Timeouts.ANSWER.toMillis(), Timeouts.SLOW_ANSWER.toMillis()));
        this.search = new LeaderSearch(config, calls, directory, loop);
        this.revocations = new RevocationRepeater(config, calls);
    }

    Directory directory() {
        return directory;
    }

    void onStatus(Consumer<ClusterStatus> listener) {
        onStatus = listener;
    }

    void alsoAsk(List<Address> nodes) {
        search.alsoAsk(nodes);
    }

    void consult(Witness outside) {
        witness = outside;
    }

    void rememberIn(ClientMemory own) {
        memory = own;
    }

    /** The listener is dropped too, since it would note an older list of the nodes. */
    Optional<String> acceptIfBehind() {
        ClientMemory own = memory;
        if (own == null
                || !(awaitAnswer(new Request.Since(own.read(), new Request.Status()), Reply.Status.class)
                        instanceof Reply.Behind)) {
            return Optional.empty();
        }
        memory = null;
        witness = null;
        onStatus = _ -> {};
        return Optional.of(own.objection());
    }

    /** Returns the last that was known. */
    @Nullable
    Leader leader() {
        return leader;
    }

    void tryFirst(Leader last) {
        leader = last;
    }

    ClusterStatus status() {
        return status(new Request.Status());
    }

    /** See {@link Request.Status}. It may have other runs too. */
    ClusterStatus outline(String... runs) {
        return status(new Request.Status(List.of(runs)));
    }

    private ClusterStatus status(Request.Status request) {
        ClusterStatus status = vouchedStatus(request);
        learn(status);
        voters = status.voters();
        search.votersAre(status.voters());
        revocations.inform(status.leader().address(), status.stamp().leadersNonce());
        onStatus.accept(status);
        return status;
    }

    /** Needs no witness, since the change may be to replace one that is gone. */
    CommandId newCommandId() {
        return ask(new Request.Status(List.of()), Reply.Status.class).status().newCommandId();
    }

    /** Hears who votes now. If that is news, other nodes may have come and gone too, but results wait for that only if they are on such nodes. */
    void follow(Reply.Watched news) {
        if (news.voters().equals(voters)) {
            return;
        }
        search.votersAre(news.voters());
        Set<Integer> lasting = directory.live().stream()
                .filter(disk -> news.voters().contains(disk.address()))
                .map(Disk::id)
                .collect(Collectors.toSet());
        boolean knowsTheHolders = news.results().stream()
                .flatMap(result -> result.chunks().stream())
                .allMatch(chunk -> chunk.holders().stream().anyMatch(lasting::contains));
        if (knowsTheHolders) {
            var _ = refresh();
        } else {
            outline();
        }
    }

    /** Begins to learn which nodes have come or gone, unless that is under way. It fails as {@link #outline} does. */
    synchronized CompletableFuture<?> refresh() {
        if (refresh.isDone()) {
            refresh = CompletableFuture.runAsync(this::outline, task -> refresher = Thread.startVirtualThread(task));
        }
        return refresh;
    }

    /** A refresh might otherwise wait through an outage for ever. */
    synchronized void close() {
        if (refresher != null) {
            refresher.interrupt();
        }
    }

    void whenLostAsk(Supplier<List<Address>> source) {
        hints = source;
    }

    void whenOverdue(Consumer<String> action) {
        onOverdue = action;
    }

    /** Gives up by throwing, or returns if the wait is to begin again. */
    void overdue(String why) {
        onOverdue.accept(why);
    }

    <R extends Reply> R ask(Request.ForLeader request, Class<R> expected) {
        Reply reply;
        try {
            reply = answerTo(request, expected);
        } catch (ClusterException silence) {
            throw Change.actionOf(request)
                    .map(action -> new ClusterException(
                            "the change was not confirmed, so it may have been made, or may yet be (" + action + "): "
                                    + silence.getMessage(),
                            silence))
                    .orElse(silence);
        }
        if (reply instanceof Reply.Refused refused) {
            throw new ClusterException(refused.why());
        }
        return expected.cast(reply);
    }

    /** Returns the expected reply or a refusal, so it throws only if it is unknown what became of the request. */
    Reply answerTo(Request.ForLeader request, Class<? extends Reply> expected) {
        Reply reply = rememberedAnswer(request, expected);
        Witness outside = witness;
        // A witness that has failed sends that one itself.
        if (outside != null && !outside.isIdle() && !(request instanceof Request.AwaitArchive) && isNews(reply)) {
            status();
        }
        return reply;
    }

    /** The leader itself compares its ledger with the client's memory, so no restore can come between that and the request. */
    Reply rememberedAnswer(Request.ForLeader request, Class<? extends Reply> expected) {
        ClientMemory own = memory;
        if (own == null) {
            return awaitAnswer(request, expected);
        }
        List<LedgerPosition> seen = own.read();
        Reply reply = awaitAnswer(new Request.Since(seen, request), expected);
        if (reply instanceof Reply.At(LedgerPosition position, Reply answer)) {
            own.replace(seen, position);
            return answer;
        }
        return reply instanceof Reply.Behind ? new Reply.Refused(own.objection()) : reply;
    }

    /** Says whether a user may act on a reply, which must then never be taken back. */
    private static boolean isNews(Reply reply) {
        return switch (reply) {
            case Reply.Watched watched ->
                !watched.results().isEmpty() || watched.status().phase() != Phase.RUNNING;
            case Reply.Submitted _, Reply.Done _ -> true;
            default -> false;
        };
    }

    private ClusterStatus vouchedStatus(Request.Status request) {
        Witness outside = witness;
        Supplier<ClusterStatus> ask = () -> ask(
                        outside != null && outside.needsAllRuns() ? new Request.Status() : request, Reply.Status.class)
                .status();
        AwakeDeadline endOfRecovery = null;
        while (true) {
            try {
                return outside == null ? ask.get() : outside.vouchFor(ask, this::signHolds);
            } catch (StaleClusterException stale) {
                if (endOfRecovery == null || !stale.isFence()) {
                    // The leader then suspends deletions, since the later state may have had a hold.
                    tell(new Request.Since(List.of(stale.lacking()), new Request.Status()));
                    endOfRecovery = new AwakeDeadline(patience);
                }
                if (!stale.isFence()) {
                    throw stale;
                }
                if (endOfRecovery.hasPassed()) {
                    overdue("a recovery has not ended, as its fence in the archive shows;"
                            + " if none is under way, start every node, and run `idem cluster recover` again");
                    endOfRecovery.restart();
                }
                pause(FENCE_PAUSE);
            } catch (IOException e) {
                overdue("the cluster's answers can't be checked against its archive: " + e.getMessage());
                pause(Timeouts.SLOW_ANSWER);
            }
        }
    }

    Signed signHolds(Request.SignHolds request) {
        return ask(request, Reply.SignedHolds.class).holds();
    }

    private Reply awaitAnswer(Request request, Class<? extends Reply> expected) {
        AwakeDeadline deadline = new AwakeDeadline(patience);
        Duration held =
                Duration.ofMillis(Calls.unwrap(request) instanceof Request.Watch watch ? watch.waitMillis() : 0);
        AwakeDeadline nextHints = new AwakeDeadline(HINTS_EVERY);
        var answer = new CompletableFuture<Reply>();
        long begunNs = System.nanoTime();
        for (boolean isRepeat = false; ; isRepeat = true) {
            Reply reply = attempt(request, held, deadline, expected, answer);
            ClientMemory own = memory;
            if (reply instanceof Reply.Behind && isRepeat && isChange(request) && own != null) {
                // An earlier attempt may have reached the leader of the later history.
                throw new ClusterException(own.objection());
            }
            if (isA(expected, reply)) {
                search.succeeded();
                return reply;
            }
            if (isA(Reply.Refused.class, reply) || reply instanceof Reply.Behind) {
                return reply;
            }
            if (reply.equals(SILENCE) && nextHints.hasPassed()) {
                calls.rejection().ifPresent(why -> {
                    throw new ClusterException(why);
                });
                Optional.of(hints.get()).filter(nodes -> !nodes.isEmpty()).ifPresent(search::alsoAsk);
                nextHints.restart();
            }
            if (deadline.hasPassed() && !(reply.equals(SILENCE) && comesLate(request, answer))) {
                boolean noting = reply.equals(SILENCE) && leaderAwaitsNotes();
                if (!isDoneWithin(noting ? Timeouts.NOTE.minus(timeout) : Duration.ZERO, answer)) {
                    Reply cause = noting ? Reply.NotYet.UNNOTED : reply;
                    overdue(cause instanceof Reply.NotYet notYet ? stillNot(notYet) : noLeader());
                    deadline.restart();
                }
            }
            if (!(reply instanceof Reply.NotYet)) {
                leader = reply instanceof Reply.Redirect redirect ? redirect.leader() : null;
            }
            long pauseNs = (System.nanoTime() - begunNs) / WAIT_PER_PAUSE;
            // A node that names the leader has ended the wait.
            pause(
                    reply instanceof Reply.Redirect(Leader named) && named != null
                            ? LEAST_PAUSE
                            : Duration.ofNanos(Math.clamp(pauseNs, LEAST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos())));
        }
    }

    private static boolean isChange(Request request) {
        return Calls.unwrap(request) instanceof Request.ForLeader asked
                && Change.actionOf(asked).isPresent();
    }

    private static boolean isA(Class<? extends Reply> kind, Reply reply) {
        return kind.isInstance(reply instanceof Reply.At at ? at.reply() : reply);
    }

    /** Sends a request once to the last leader that was known, and waits a moment for it to arrive. */
    void tell(Request request) {
        Leader target = leader;
        if (target != null) {
            calls.send(target.address(), request, Timeouts.ANSWER)
                    .exceptionally(_ -> SILENCE)
                    .join();
        }
    }

    static void pause(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("interrupted while waiting for the cluster", e);
        }
    }

    private synchronized void learn(ClusterStatus status) {
        if (!status.generation().equals(generation) || directory.isAtOddsWith(status.processes())) {
            generation = status.generation();
            directory.clear();
        }
        directory.dropErased(status.processes());
        directory.update(status.processes(), status.voters(), status.nextVoters());
    }

    /** @param answer gets the expected reply to any of a request's attempts, also to one that has been given up */
    private Reply attempt(
            Request request,
            Duration held,
            AwakeDeadline deadline,
            Class<? extends Reply> expected,
            CompletableFuture<Reply> answer) {
        if (answer.isDone()) {
            return answer.join();
        }
        Leader target = leader;
        if (target == null) {
            target = Interruptibly.join(search.find()).orElse(null);
            leader = target;
        }
        if (target == null) {
            return SILENCE;
        }
        CompletableFuture<Reply> sent = calls.send(
                target.address(), request, held.plus(timeout).plus(patience).plus(Timeouts.NOTE));
        var _ = sent.thenApply(reply -> isA(expected, reply) && answer.complete(reply));
        Duration limit = held.plus(timeout).plus(calls.allowance(target.address()));
        CompletableFuture<Reply> reply =
                sent.exceptionally(_ -> SILENCE).completeOnTimeout(SILENCE, limit.toNanos(), TimeUnit.NANOSECONDS);
        // A leader that is paused or cut off has a successor well before the request times out.
        for (Duration wait = held.plus(OVERDUE); !isDoneWithin(wait, reply); wait = OVERDUE) {
            if (answer.isDone()) {
                return answer.join();
            }
            deadline.advance();
            long term = target.term();
            var _ = search.find()
                    .thenAccept(found -> found.filter(other -> other.term() > term)
                            .ifPresent(successor -> reply.complete(new Reply.Redirect(successor))));
        }
        return reply.join();
    }

    /**
     * A leader that the nodes still name may only be far from the other voters. So it has one more timeout to answer,
     * and longer if its answers have been coming late.
     */
    private boolean comesLate(Request request, CompletableFuture<Reply> answer) {
        Leader target = leader;
        AwakeDeadline grace =
                new AwakeDeadline(target == null ? timeout : timeout.plus(calls.allowance(target.address(), request)));
        while (!grace.hasPassed() && Interruptibly.join(search.find()).isPresent()) {
            if (isDoneWithin(OVERDUE, answer)) {
                return true;
            }
        }
        return answer.isDone();
    }

    private boolean leaderAwaitsNotes() {
        Leader target = leader;
        return target != null
                && calls.send(target.address(), new Request.WhyNoLeader(), Timeouts.ANSWER)
                        .handle((reply, _) -> Reply.NotYet.UNNOTED.equals(reply))
                        .join();
    }

    private static boolean isDoneWithin(Duration time, CompletableFuture<Reply> reply) {
        return Interruptibly.join(
                reply.thenApply(_ -> true).completeOnTimeout(false, time.toNanos(), TimeUnit.NANOSECONDS));
    }

    private CompletableFuture<Reply> askLater(Request.ForLeader request) {
        return CompletableFuture.supplyAsync(() -> ask(request, Reply.Located.class), Thread::startVirtualThread);
    }

    private String stillNot(Reply.NotYet reply) {
        return "gave up after " + patience.toSeconds() + " s: " + reply.why() + "; try again later";
    }

    private String noLeader() {
        Map<Address, CompletableFuture<Reply>> probes = new LinkedHashMap<>();
        config.founders().stream()
                .limit(MOST_NAMED)
                .forEach(node -> probes.put(node, calls.send(node, new Request.WhyNoLeader(), Timeouts.ANSWER)));
        for (CompletableFuture<Reply> probe : probes.values()) {
            if (probe.exceptionally(_ -> SILENCE).join() instanceof Reply.Refused(String why)) {
                return "no leader answered in " + patience.toSeconds() + " s: " + why;
            }
        }
        List<Address> up = probes.keySet().stream()
                .filter(node -> !Objects.requireNonNull(probes.get(node)).isCompletedExceptionally())
                .toList();
        List<String> reasons = probes.values().stream()
                .map(probe -> probe.exceptionally(_ -> SILENCE).join())
                .flatMap(reply -> reply instanceof Reply.NotYet(String why) ? Stream.of("; " + why) : Stream.empty())
                .toList();
        // A voter may not have missed its leader yet, so the nodes that are down are named even then.
        String led = "; " + Reply.NotYet.LED.why();
        String awaited = reasons.contains(led)
                ? led + "; try again later"
                : reasons.stream()
                        .filter(why -> up.stream().noneMatch(node -> takesForDown(why, node)))
                        .findFirst()
                        .orElse("");
        String nodes = probes.entrySet().stream()
                .map(probe -> probe.getValue()
                        .handle((_, failure) -> failure == null
                                ? describeUp(probe.getKey(), reasons)
                                : trouble(probe.getKey(), failure))
                        .join())
                .collect(Collectors.joining(", "));
        // A voter that knows what the group is waiting for also knows whether a recovery could help.
        String found = "no leader answered in " + patience.toSeconds() + " s (" + nodes + ")" + awaited;
        return !awaited.isEmpty()
                ? found
                : found
                        + "; most voters must be up and in touch, or all of them at a cluster's first start;"
                        + " only if some are lost for good, see `idem cluster recover`";
    }

    private static String describeUp(Address node, List<String> reasons) {
        boolean isMissed = reasons.stream().anyMatch(why -> takesForDown(why, node));
        return node + " is up" + (isMissed ? " but still starting or cut off" : "");
    }

    /** The voters may not hear a node that this client reaches. */
    private static boolean takesForDown(String why, Address node) {
        return Pattern.compile("(start the nodes at \\[|--destroyed )([^\\]`]+, ?)?" + Pattern.quote(node.toString())
                        + "[,`\\]]")
                .matcher(why)
                .find();
    }

    private static String trouble(Address node, Throwable failure) {
        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
        String why = Objects.requireNonNullElse(cause.getMessage(), "no answer");
        return why.startsWith(node + ": ") ? why : node + ": " + why;
    }
}
