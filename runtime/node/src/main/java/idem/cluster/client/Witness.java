package idem.cluster.client;

import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Signed;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Something outside a cluster that remembers how far its history has got, and so can tell when all its machines have gone back. */
public interface Witness {
    /**
     * Returns the status that {@code ask} gets, once that is remembered.
     *
     * @param leader signs what is to be remembered of holds and cancels, if the cluster has roles
     * @throws StaleClusterException if it is stale
     * @throws IOException if the witness can't be reached
     */
    ClusterStatus vouchFor(Supplier<ClusterStatus> ask, Function<Request.SignHolds, Signed> leader) throws IOException;

    /** Says whether it must be shown every run. One that finds out only from a status asks again. */
    boolean needsAllRuns();

    /** Says that the last status showed nothing to remember, so that no further one need be asked for on its account. */
    boolean isIdle();
}
