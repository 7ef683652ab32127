package idem.cluster.membership;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.store.Disk;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leader for a node or a client. Any node that is in touch with the leader can name it, so the search asks the
 * last known voters, and a few others in turn: a thousand nodes that search at once must not all ask each other.
 */
public final class LeaderSearch {
    private static final int OTHERS_ASKED = 5;
    /** In a large cluster, only one search in this many asks one other node, which takes a new connection. */
    private static final int SEARCHES_PER_OTHER = 8;

    private static final int SEARCHES_OF_VOTERS_ALONE = 3;
    private static final Duration TIMEOUT = Duration.ofMillis(500);

    /** A voter may be greeting a hundred others, and one that is left for another has greeted this node for nothing. */
    private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(5);

    /** A contact may be out of touch with the leader. */
    private static final int SEARCHES_PER_CONTACT = 8;

    /** The voter that one of a crowd keeps to. */
    private record Contact(Address node, boolean hasAnswered, int searches) {}

    private final Calls calls;
    private final ClusterConfig config;
    private final Directory directory;
    private final Loop loop;
    private final AtomicInteger turn = new AtomicInteger();
    private volatile List<Address> voters;
    private volatile List<Address> contacts = List.of();
    private volatile List<Address> remembered = List.of();
    private volatile List<Address> fellows = List.of();
    private final AtomicInteger silentContacts = new AtomicInteger();
    private volatile @Nullable Contact contact;

    public LeaderSearch(ClusterConfig config, Calls calls, Directory directory, Loop loop) {
        this.loop = loop;
        this.calls = calls;
        this.config = config;
        this.directory = directory;
        this.voters = VoterId.founding(config).stream().map(VoterId::address).toList();
    }

    public void votersAre(List<Address> addresses) {
        voters = addresses;
    }

    /** Has every search ask the first of these too, and some of the rest. That is for clients, which are few. */
    public void alsoAsk(List<Address> nodes) {
        contacts = nodes;
    }

    /** Has these asked in turn with the founders, until the directory knows better. */
    void remember(List<Address> nodes) {
        remembered = nodes;
    }

    /** Does the same for the voters that the node's own replicas name, and lets those pass on a request to join. */
    void fellowsAre(List<Address> nodes) {
        fellows = nodes;
    }

    public CompletableFuture<Optional<Leader>> find() {
        return find(new Request.WhoLeads(), 0);
    }

    /**
     * Searches beside a {@code crowd} of other nodes. If that is large, each asks only one voter. A handshake with every node would keep a
     * small machine from its election for many seconds.
     */
    CompletableFuture<Optional<Leader>> find(Request.WhoLeads question, int crowd) {
        if (crowd > 0 && config.isLarge(crowd)) {
            return findThroughContact(question);
        }
        contact = null;

        Set<Address> asked = new LinkedHashSet<>(voters);
        List<Address> known = contacts;
        if (!known.isEmpty()) {
            asked.add(known.getFirst());
            if (turn.get() > 0) {
                loop.random().ints(OTHERS_ASKED, 0, known.size()).forEach(place -> asked.add(known.get(place)));
            }
        }
        // The first few searches go to the voters alone, which is enough unless all of them have been replaced.
        int search = turn.getAndIncrement() - SEARCHES_OF_VOTERS_ALONE;
        if (search >= 0) {
            asked.addAll(others(search));
        }
        return calls.findLeader(asked, question, TIMEOUT);
    }

    /** Returns the voter that this node keeps to as one of a crowd, if that has answered. */
    Optional<Address> contact() {
        return Optional.ofNullable(contact).filter(Contact::hasAnswered).map(Contact::node);
    }

    /** Draws a node that may be able to reach the leader for a node that can't. */
    Optional<Address> goBetween(Address self, Address leader) {
        List<Address> others = Stream.of(voters, contacts, fellows)
                .flatMap(List::stream)
                .distinct()
                .filter(node -> !node.equals(self) && !node.equals(leader))
                .toList();
        return others.isEmpty()
                ? Optional.empty()
                : Optional.of(others.get(loop.random().nextInt(others.size())));
    }

    /** Takes note that a leader has answered, so that the next search starts afresh. */
    public void succeeded() {
        turn.set(0);
    }

    private CompletableFuture<Optional<Leader>> findThroughContact(Request.WhoLeads question) {
        Contact asked = nextContact();
        contact = asked;
        var found = new CompletableFuture<Optional<Leader>>();
        int search = turn.getAndIncrement() - SEARCHES_OF_VOTERS_ALONE;
        List<Address> more = Stream.concat(
                        search < 0 ? Stream.empty() : others(search).stream(), successorOfVoters().stream())
                .distinct()
                .toList();
        CompletableFuture<?> elsewhere = calls.findLeader(more, question, TIMEOUT)
                .thenAccept(leader -> leader.ifPresent(_ -> found.complete(leader)));
        CompletableFuture<?> there = calls.send(asked.node, question, CONTACT_TIMEOUT)
                .whenComplete((reply, _) -> {
                    boolean isThere = reply instanceof Reply.Redirect;
                    silentContacts.updateAndGet(count -> isThere ? 0 : count + 1);
                    contact = new Contact(asked.node, isThere, isThere ? asked.searches + 1 : SEARCHES_PER_CONTACT);
                    if (reply instanceof Reply.Redirect(Leader leader) && leader != null) {
                        found.complete(Optional.of(leader));
                    }
                });
        var _ = CompletableFuture.allOf(there, elsewhere).whenComplete((_, _) -> found.complete(Optional.empty()));
        return found;
    }

    /** Once every voter has been silent, they may all have been replaced. The first remembered nodes are the voters of some later time. */
    private Optional<Address> successorOfVoters() {
        List<Address> now = voters;
        List<Address> later = remembered.stream()
                .limit(VoterId.MOST)
                .filter(node -> !now.contains(node))
                .toList();
        int beyond = silentContacts.get() - now.size();
        return beyond < 0 || later.isEmpty() ? Optional.empty() : Optional.of(later.get(beyond % later.size()));
    }

    private Contact nextContact() {
        Contact last = contact;
        List<Address> now = voters;
        int place = last == null ? -1 : now.indexOf(last.node);
        if (last != null && place >= 0 && last.searches < SEARCHES_PER_CONTACT) {
            return last;
        }
        return new Contact(now.get(place < 0 ? loop.random().nextInt(now.size()) : (place + 1) % now.size()), false, 0);
    }

    private List<Address> others(int search) {
        List<Address> live = directory.live().stream().map(Disk::address).toList();
        List<Address> all = Stream.concat(
                        config.founders().stream(),
                        live.isEmpty() ? Stream.concat(remembered.stream(), fellows.stream()) : live.stream())
                .distinct()
                .toList();
        if (config.isLarge(all.size())) {
            return search % SEARCHES_PER_OTHER == SEARCHES_PER_OTHER - 1
                    ? List.of(all.get(loop.random().nextInt(all.size())))
                    : List.of();
        }
        return IntStream.range(OTHERS_ASKED * search, OTHERS_ASKED * (search + 1))
                .mapToObj(i -> all.get(i % all.size()))
                .toList();
    }
}
