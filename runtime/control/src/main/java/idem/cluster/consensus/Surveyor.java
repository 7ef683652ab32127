package idem.cluster.consensus;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NodeReport;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Surveys the other nodes for one that has no leader, to find a floor for its replicas' {@link Fence}s. It is thread-safe. */
final class Surveyor {
    private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(1500);
    /** How long a node that has asked about this one's replicas is asked in turn. */
    private static final Duration ACQUAINTANCE = Duration.ofSeconds(10);

    private final Address self;
    private final Calls calls;
    private final Loop loop;
    private final Map<Address, Long> askedAtNs = new LinkedHashMap<>();
    private final Map<Address, LogPosition> claimedWatermarks = new LinkedHashMap<>();

    Surveyor(Address self, Calls calls, Loop loop) {
        this.self = self;
        this.calls = calls;
        this.loop = loop;
    }

    /** Takes note of a node whose log may count on a vote from here, though no log here names it. */
    synchronized void askedBy(Address node) {
        askedAtNs.put(node, loop.nanoTime());
    }

    synchronized void heardOf(Address node, LogPosition committed) {
        askedBy(node);
        claimedWatermarks.put(node, committed);
    }

    synchronized List<Address> acquaintances() {
        askedAtNs.values().removeIf(atNs -> loop.nanoTime() - atNs > ACQUAINTANCE.toNanos());
        return List.copyOf(askedAtNs.keySet());
    }

    /**
     * Makes one survey. It completes when every node has answered, or has had its time.
     *
     * @param gone the nodes that a recovery has given up, which are not asked
     * @param overdue whether the group has had its time to elect a leader
     */
    CompletableFuture<SurveyReplies> survey(
            NodeReport own, @Nullable Address partner, Set<Address> gone, boolean overdue) {
        var survey = new SurveyReplies(self, own, partner, gone);
        Stream<Address> named = own.replicas().stream()
                .flatMap(held -> held.report().configuration().all().stream())
                .map(VoterId::address);
        List<Address> first = Stream.of(named, acquaintances().stream(), Stream.ofNullable(partner))
                .flatMap(nodes -> nodes)
                .toList();
        Set<Address> asked = new HashSet<>(gone);
        asked.add(self);
        return askTheRest(survey, first, asked)
                .thenCompose(_ -> askThroughOthers(survey, overdue))
                .thenApply(_ -> withClaims(survey));
    }

    CompletableFuture<Reply> passOn(Request.SurveyNode request) {
        return calls.send(request.node(), request, ANSWER_TIMEOUT);
    }

    private synchronized SurveyReplies withClaims(SurveyReplies survey) {
        claimedWatermarks.keySet().retainAll(Set.copyOf(acquaintances()));
        claimedWatermarks.forEach(survey::claim);
        survey.areRunning(calls.heardLately());
        return survey;
    }

    /** An answer may name a later configuration, whose nodes must then be asked too. */
    private CompletableFuture<Void> askTheRest(SurveyReplies survey, List<Address> nodes, Set<Address> asked) {
        List<Address> rest =
                nodes.stream().distinct().filter(node -> !asked.contains(node)).toList();
        if (rest.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        asked.addAll(rest);
        return ask(survey, rest, List::of).thenCompose(_ -> askTheRest(survey, survey.silent(), asked));
    }

    /** A node may be silent only because the link to it is broken. A founder is at first more likely to be still starting. */
    private CompletableFuture<Void> askThroughOthers(SurveyReplies survey, boolean overdue) {
        List<Address> others =
                survey.answered().stream().filter(node -> !node.equals(self)).toList();
        return (survey.floor().isPresent() && survey.movedFellow().isEmpty()) || (survey.isOfNewGroup() && !overdue)
                ? CompletableFuture.completedFuture(null)
                : ask(survey, survey.silent(), _ -> others);
    }

    private CompletableFuture<Void> ask(
            SurveyReplies survey, List<Address> nodes, Function<Address, List<Address>> through) {
        return CompletableFuture.allOf(nodes.stream()
                .flatMap(node -> through.apply(node).stream().map(to -> ask(survey, node, to)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> ask(SurveyReplies survey, Address node, Address to) {
        return calls.send(to, new Request.SurveyNode(node, self), ANSWER_TIMEOUT)
                .handleAsync(
                        (reply, _) -> {
                            if (reply instanceof Reply.NodeSurveyed(NodeReport report, List<Address> heard)) {
                                survey.areRunning(heard);
                                survey.add(node, report);
                            }
                            return reply;
                        },
                        loop);
    }
}
