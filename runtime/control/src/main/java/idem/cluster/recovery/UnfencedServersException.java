package idem.cluster.recovery;

import idem.cluster.transport.Address;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

/** Refuses a recovery, since some silent servers may be running the old control group on the other side of a partition. */
public final class UnfencedServersException extends IOException {
    private static final long serialVersionUID = 1;

    UnfencedServersException(List<Address> unnamed, List<Address> allSilent) {
        super("the recovery is refused, since " + joined(unnamed, ", ")
                + " did not answer, and may still be serving clients as voters"
                + " of the old control group; start those nodes, or, only if they are stopped and will not run again before they can"
                + " reach the recovered cluster, add --destroyed " + joined(allSilent, ","));
    }

    private static String joined(List<Address> nodes, String separator) {
        return nodes.stream().map(Address::toString).collect(Collectors.joining(separator));
    }
}
