package idem.cluster.transport;

import idem.cluster.time.Timeouts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds out quickly why a cluster can't be used, where patiently looking for its leader would only time out. */
public final class ConnectivityCheck {
    private static final int ASKED_AT_FIRST = 5;

    /** A machine that is off refuses nothing, so after each such silence twice as many are asked at once. */
    private static final Duration SILENCE = Duration.ofMillis(500);

    private record Answer(Address node, @Nullable Throwable failure) {}

    private ConnectivityCheck() {}

    /**
     * Returns one of the {@code nodes} as soon as it has let this process in.
     *
     * @throws TurnedAwayException if none did, and most objected. Fewer prove nothing, since an address may have passed
     *     to another cluster.
     * @throws IOException if none did for other reasons
     */
    public static Address find(ClusterConfig config, List<Address> nodes) throws IOException, InterruptedException {
        BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
        List<Throwable> failures = new ArrayList<>();
        try (Transport transport = Transport.client(config)) {
            int asked = 0;
            for (int atOnce = ASKED_AT_FIRST; failures.size() < nodes.size(); ) {
                while (asked < Math.min(nodes.size(), failures.size() + atOnce)) {
                    Address node = nodes.get(asked++);
                    var _ = transport
                            .request(node, Service.PING, new byte[0], Timeouts.SLOW_ANSWER)
                            .whenComplete((_, failure) -> answers.add(new Answer(node, failure)));
                }
                Answer answer = answers.poll(SILENCE.toMillis(), TimeUnit.MILLISECONDS);
                if (answer == null) {
                    atOnce = Math.min(2 * atOnce, nodes.size());
                } else if (answer.failure() == null) {
                    return answer.node();
                } else {
                    failures.add(answer.failure());
                }
            }
        }
        throw explain(nodes, failures);
    }

    /** Fails if any of some nodes is up, and of this cluster, but speaks another protocol. It is then far from lost. */
    public static void requireThisProtocol(Transport transport, List<Address> nodes) throws TurnedAwayException {
        List<CompletableFuture<String>> objections = nodes.stream()
                .map(node -> transport
                        .request(node, Service.PING, new byte[0], Timeouts.SLOW_ANSWER)
                        .handle((_, failure) ->
                                failure instanceof TurnedAwayException ? String.valueOf(failure.getMessage()) : ""))
                .toList();
        for (CompletableFuture<String> objection : objections) {
            if (objection.join().contains(": " + Hello.OTHER_PROTOCOL)) {
                throw new TurnedAwayException("turned away by " + objection.join());
            }
        }
    }

    private static IOException explain(List<Address> nodes, List<Throwable> failures) {
        List<Throwable> objections =
                failures.stream().filter(TurnedAwayException.class::isInstance).toList();
        if (2 * objections.size() > nodes.size()) {
            return new TurnedAwayException(
                    "turned away by " + objections.getFirst().getMessage());
        }
        String why = !objections.isEmpty()
                ? "turned away by " + objections.getFirst().getMessage()
                : failures.getFirst() instanceof IOException broken
                        ? broken.getMessage()
                        : nodes.getFirst() + ": silent";
        return new IOException(
                "no node of the cluster answers (" + why + "); start it with `idem cluster up` or `idem node`");
    }
}
