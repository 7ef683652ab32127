package idem.cluster.recovery;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.Era;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The nodes that answer, and what their disks hold.
 *
 * @param eras of each node that answered
 * @param silent the other addresses that the cluster's folder, the operator or any disk names
 */
public record Survivors(Map<Address, Era> eras, List<Address> silent, List<FoundRun> runs) {
    private static final int AT_ONCE = 32;
    private static final Duration READING_TIMEOUT = Duration.ofMinutes(2);

    /** Asks some nodes, and then those that they know of. One that is not as {@code wanted} counts as silent. */
    static Survivors find(Calls calls, Collection<Address> first, Predicate<Reply.Whereabouts> wanted) {
        Map<Address, Era> eras = new LinkedHashMap<>();
        List<Address> silent = new ArrayList<>();
        Findings findings = new Findings();
        Set<Address> named = new LinkedHashSet<>(first);
        for (int asked = 0; asked < named.size(); ) {
            Map<Address, CompletableFuture<Reply>> replies = new LinkedHashMap<>();
            named.stream().skip(asked).limit(AT_ONCE).forEach(node -> replies.put(node, inventory(calls, node)));
            asked += replies.size();
            replies.forEach((node, reply) -> {
                if (reply.join() instanceof Reply.Inventory(Reply.Whereabouts where, DiskContents contents)
                        && wanted.test(where)) {
                    eras.put(node, where.era());
                    findings.add(where.disk(), contents);
                    named.addAll(contents.nodes());
                } else {
                    silent.add(node);
                }
            });
        }
        return new Survivors(eras, silent, findings.runs());
    }

    public List<Address> nodes() {
        return List.copyOf(eras.keySet());
    }

    Era latestEra() {
        return Collections.max(eras.values());
    }

    /** A large disk takes long to read, so a quick question first finds out whether anyone is there. */
    private static CompletableFuture<Reply> inventory(Calls calls, Address node) {
        return calls.send(node, new Request.WhoLeads(), Timeouts.SLOW_ANSWER)
                .thenCompose(_ -> calls.send(node, new Request.Inventory(), READING_TIMEOUT))
                .exceptionally(_ -> new Reply.Done());
    }
}
