package idem.cluster.protocol;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A voter's identity in Raft. A replica that has left the group never returns to it.
 *
 * @param id the term of the leader that made it, a dash, and a name that is unique in that term
 */
public record VoterId(String id, Address address) {
    /** The size of the control group in a cluster that has enough machines. */
    public static final int MOST = 5;

    private static final Pattern ID = Pattern.compile("[0-9]{1,18}-[0-9a-f]{1,16}");

    public VoterId {
        if (!isId(id)) {
            throw new IllegalArgumentException("'" + id + "' does not name a replica");
        }
    }

    public static VoterId create(long term, Address address, RandomGenerator random) {
        return new VoterId(term + "-" + Long.toHexString(random.nextLong()), address);
    }

    /** Returns the replica that a recovered cluster begins with, which is none of the {@link #founding} ones. */
    public static VoterId firstOfGeneration(Address address) {
        return new VoterId("0-" + MOST, address);
    }

    /** Returns the replicas that a cluster begins with: one on each host, unless all the founders share one. */
    public static List<VoterId> founding(ClusterConfig config) {
        Set<String> hosts = new HashSet<>();
        Set<Address> preferred = new LinkedHashSet<>();
        for (Address founder : config.founders()) {
            if (hosts.add(founder.host())) {
                preferred.add(founder);
            }
        }
        List<Address> chosen = hosts.size() == 1 ? config.founders() : List.copyOf(preferred);
        return IntStream.range(0, Math.min(MOST, chosen.size()))
                .mapToObj(i -> new VoterId("0-" + i, chosen.get(i)))
                .toList();
    }

    public static boolean isId(String text) {
        return ID.matcher(text).matches();
    }

    public static long termOf(String id) {
        return Long.parseLong(id.substring(0, id.indexOf('-')));
    }
}
