package idem.cluster.leader.builds;

import idem.cluster.leader.Term;
import idem.cluster.leader.voters.VoterReconfigurer;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Principal;
import idem.engine.run.RunState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has nodes check and wire programs, each for its own build. Only the control thread may call it. */
public record BuildCalls(Term term, Calls calls, VoterReconfigurer replicas) {
    private static final int LARGEST_MACHINES = 3;

    /** A program that no node can wire must not take its turn on every one. Any three of five voters include one of each majority. */
    private static final int MOST_MACHINES = LARGEST_MACHINES + 3;

    /**
     * Asks until the node has done the work, and completes on the control thread. It fails if the node is lost first, or the
     * term ends. Cancelling it ends the asking, and so the work.
     */
    CompletableFuture<Reply> ask(NodeRecord node, Request.ForBuild request) {
        var answer = new CompletableFuture<Reply>();
        poll(node, request, answer);
        return answer;
    }

    /** Has one of the {@code able} nodes wire a run anew, and cut it for some {@code nodes}, as {@link #ask} does. */
    CompletableFuture<Reply> rewire(
            RunRecord run, List<NodeRecord> able, List<NodeRecord> nodes, Consumer<NodeRecord> onAsking) {
        var cut = new Request.Cut(
                nodes.size(),
                nodes.stream().mapToInt(each -> each.who().cores()).sum());
        // Its first wiring has opened the same files, with the rights of its submitter.
        var terms = new Request.WiringTerms(cut, false, Principal.ALL_PLACES);
        return wire(run.state(), run.origin().checks().audit(), null, able, terms, onAsking);
    }

    /** Has one of the {@code able} nodes wire a submission from the jar and the input that it names, as {@link #ask} does. */
    CompletableFuture<Reply> wire(Request.Submit submit, List<NodeRecord> able, Request.WiringTerms terms) {
        return wire(submit.state(), submit.origin().checks().audit(), submit.origin(), able, terms, _ -> {});
    }

    private CompletableFuture<Reply> wire(
            RunState state,
            boolean isAudited,
            @Nullable Origin claimed,
            List<NodeRecord> able,
            Request.WiringTerms terms,
            Consumer<NodeRecord> onAsking) {
        if (state.wiringInput().isEmpty() || state.packs().isEmpty()) {
            return CompletableFuture.completedFuture(new Reply.Refused("its build kept too little to wire it anew"));
        }
        var answer = new CompletableFuture<Reply>();
        askInTurn(able, List.of(), answer, node -> {
            onAsking.accept(node);
            return ask(
                    node,
                    new Request.Rewire(
                            node.who().build(),
                            term.ledger().locate(state.packs().getLast()),
                            term.ledger().locate(state.wiringInput().getFirst()),
                            isAudited,
                            terms,
                            claimed));
        });
        return answer;
    }

    /** A refusal may be the fault of one machine, such as a full temporary folder. */
    private void askInTurn(
            List<NodeRecord> untried,
            List<String> refusals,
            CompletableFuture<Reply> answer,
            Function<NodeRecord, CompletableFuture<Reply>> ask) {
        NodeRecord node = refusals.size() < LARGEST_MACHINES ? chooseLargest(untried) : chooseVoterOrAny(untried);
        CompletableFuture<Reply> call = ask.apply(node);
        var _ = answer.whenComplete((_, _) -> call.cancel(false));
        var _ = call.whenComplete((reply, failure) -> {
            if (failure != null) {
                answer.completeExceptionally(failure);
            } else if (reply instanceof Reply.Refused(String why)) {
                List<String> reasons =
                        Stream.concat(refusals.stream(), Stream.of(why)).toList();
                List<NodeRecord> rest = untried.stream()
                        .filter(other -> isLive(other)
                                && !other.who().machine().equals(node.who().machine()))
                        .toList();
                if (rest.isEmpty() || reasons.size() == MOST_MACHINES) {
                    answer.complete(new Reply.Refused(
                            reasons.stream().distinct().collect(Collectors.joining("; and on another machine, "))));
                } else {
                    askInTurn(rest, reasons, answer, ask);
                }
            } else {
                answer.complete(reply);
            }
        });
    }

    /** Picks one of those with the most cores, which probably have the most memory too. */
    private NodeRecord chooseLargest(List<NodeRecord> nodes) {
        int mostCores =
                nodes.stream().mapToInt(node -> node.who().cores()).max().orElseThrow();
        return anyOf(
                nodes.stream().filter(node -> node.who().cores() == mostCores).toList());
    }

    /** The largest machines may all be full, but most voters have room in a cluster that takes submissions. */
    private NodeRecord chooseVoterOrAny(List<NodeRecord> nodes) {
        var addresses = replicas.addresses();
        List<NodeRecord> voters = nodes.stream()
                .filter(node -> addresses.contains(node.address()))
                .toList();
        return anyOf(voters.isEmpty() ? nodes : voters);
    }

    private NodeRecord anyOf(List<NodeRecord> nodes) {
        return nodes.get(term.loop().random().nextInt(nodes.size()));
    }

    private void poll(NodeRecord node, Request.ForBuild request, CompletableFuture<Reply> answer) {
        if (!isLive(node) || term.voter().leadingTerm() != term.leader().term()) {
            answer.completeExceptionally(new IOException(node + " or the leader was lost before the work was done"));
        }
        if (answer.isDone()) {
            return;
        }
        var _ = calls.send(node.address(), request, Timeouts.ANSWER)
                .whenCompleteAsync(
                        (reply, _) -> {
                            if (reply == null || reply instanceof Reply.NotYet) {
                                term.loop().after(Timeouts.RETRY, () -> poll(node, request, answer));
                            } else {
                                answer.complete(reply);
                            }
                        },
                        term.loop());
    }

    private boolean isLive(NodeRecord node) {
        return term.ledger()
                .roster()
                .disk(node.disk())
                .filter(now -> now.node() == node.node() && now.isLive())
                .isPresent();
    }
}
