package idem.cluster.transport;

import idem.cluster.time.Timeouts;
import java.io.IOException;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Finds out quickly why a cluster can't be used, where patiently looking for its leader would only time out. */
public final class Reach {
    private static final int ASKED_AT_ONCE = 5;

    private Reach() {}

    /**
     * Returns as soon as one founder has let this process in.
     *
     * @throws TurnedAwayException if none did, and one answered with an objection
     * @throws IOException if none answered
     */
    public static void check(ClusterConfig config) throws IOException, InterruptedException {
        BlockingQueue<Optional<Throwable>> outcomes = new LinkedBlockingQueue<>();
        Iterator<Address> founders = config.founders().iterator();
        Throwable clearest = null;
        try (Transport transport = Transport.client(config)) {
            for (int pending = 0; pending > 0 || founders.hasNext(); pending--) {
                for (; pending < ASKED_AT_ONCE && founders.hasNext(); pending++) {
                    var _ = transport
                            .request(founders.next(), Service.PING, new byte[0], Timeouts.SLOW_ANSWER)
                            .whenComplete((_, failure) -> outcomes.add(Optional.ofNullable(failure)));
                }
                Optional<Throwable> failure = outcomes.take();
                if (failure.isEmpty()) {
                    return;
                }
                if (clearest == null || failure.get() instanceof TurnedAwayException) {
                    clearest = failure.get();
                }
            }
        }
        if (clearest instanceof TurnedAwayException objection) {
            throw new TurnedAwayException("turned away by " + objection.getMessage());
        }
        String why = clearest instanceof IOException broken
                ? broken.getMessage()
                : config.founders().getFirst() + ": silent";
        throw new IOException(
                "no node of the cluster answers (" + why + "); start it with `idem cluster up` or `idem node`");
    }
}
