package idem.cluster.membership;

import idem.cluster.consensus.LocalVoters;
import idem.cluster.health.Health;
import idem.cluster.health.ProbeAssignment;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.IndexSummary;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's place in the cluster: who it is there, and the latest view that it has. Any thread may call it. */
public final class Membership {
    /** What the node tells the leader, and does about the news. It is called on the loop. */
    public interface Listener {
        IndexSummary index();

        /** The node may have a new number, and then whatever it did under an old one is void. */
        void joined(NodeRecord self, long history) throws IOException;

        /** The view names the records that have changed since the last call. */
        void viewed(View view);

        /** The cluster will not have this node. No call follows. */
        void refused(String why);

        /** The cluster has this node's folder at another address. No call follows. */
        void copied(Reply.Copied verdict);

        /** The disk's replicas and watermark are of a history that a recovery has ended. It may be called on any thread. */
        void superseded();

        /** Most voters miss the leader. This one call is made on the network's thread. */
        void leaderFailed(Address leader);
    }

    /** A voter that hears nothing from the leader for a second takes it for lost. */
    private static final Duration REPLICA_REPORT_GAP = Duration.ofMillis(300);

    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private final ClusterConfig config;
    private final NodeIdentity who;
    private final Transport transport;
    private final Calls calls;
    private final LocalVoters replicas;
    private final Loop loop;
    private final boolean crowded;
    private final Listener listener;
    private final Directory directory = new Directory(this::askLeader);
    private final LeaderSearch search;
    private final Joiner joiner;
    private final Gossip gossip;
    private final OtherFoundings otherFoundings;
    private final Health health;
    private final DistinctLog log = new DistinctLog();

    private volatile @Nullable View view;
    /** Whether the leader of the view has failed to answer this node's latest report of its replicas. */
    private volatile boolean leaderDoubted;

    private long history;
    /** The record that the node joined with. The directory gets it only with all before it, which fix its place. */
    private @Nullable NodeRecord admitted;

    private volatile boolean refused;

    /**
     * @param history see {@link idem.cluster.ledger.Roster#history}; 0 if the disk has never joined
     * @param crowded whether hundreds of nodes share this machine, and must spare its sockets and cores
     * @param comingPauseMs see {@link idem.cluster.node.Machine#comingPauseMs}
     */
    public Membership(
            ClusterConfig config,
            NodeIdentity who,
            long history,
            Transport transport,
            LocalVoters replicas,
            Loop loop,
            boolean crowded,
            LongSupplier comingPauseMs,
            Listener listener) {
        this.config = config;
        this.who = who;
        this.history = history;
        this.transport = transport;
        this.replicas = replicas;
        this.loop = loop;
        this.crowded = crowded;
        this.listener = listener;
        Events events = new Events();
        calls = new Calls(transport);
        search = new LeaderSearch(config, calls, directory, loop);
        joiner = new Joiner(calls, search, loop, events, this::askToJoin);
        gossip = new Gossip(transport, directory, events, loop, crowded);
        otherFoundings = new OtherFoundings(calls, loop, events, () -> currentLeader() == null ? null : view);
        health = new Health(transport, comingPauseMs, events);
    }

    public void start() {
        loop.execute(joiner::seek);
        loop.every(() -> REPLICA_REPORT_GAP, this::reportReplicas);
    }

    /** Has the other nodes take this one's work over. The future completes when it may stop, and within the {@code grace}. */
    public CompletableFuture<Void> leave(Duration grace) {
        return view == null || refused
                ? CompletableFuture.completedFuture(null)
                : Leaver.begin(() -> askLeader(new Request.Leave(who)), loop, grace);
    }

    /** Names nodes that may know the leader when no founder does. */
    public void alsoSeekAt(List<Address> nodes) {
        search.remember(nodes);
    }

    public ClusterConfig config() {
        return config;
    }

    public Directory directory() {
        return directory;
    }

    public Health health() {
        return health;
    }

    /** Returns the voter through which this node has joined, if it did so as one of a crowd. */
    public Optional<Address> contact() {
        return search.contact();
    }

    /** Returns the node that was last believed to lead. */
    public @Nullable Leader lastLeader() {
        View now = view;
        return now == null ? null : now.leader();
    }

    /** Returns the leader unless there is cause to doubt it, so that nodes don't keep a dead one's name alive. */
    public @Nullable Leader currentLeader() {
        return leaderDoubted || joiner.isSeeking() ? null : lastLeader();
    }

    /** Asks the leader which certificates are revoked, through another node if it can't be reached. */
    public CompletableFuture<Reply> listRevoked() {
        var request = new Request.ListRevoked();
        return askLeader(request)
                .exceptionallyCompose(failure -> Optional.ofNullable(lastLeader())
                        .flatMap(leader -> search.goBetween(who.address(), leader.address())
                                .map(other ->
                                        calls.send(other, new Request.PassOn(leader.address(), request), TIMEOUT)))
                        .orElseGet(() -> CompletableFuture.failedFuture(failure)));
    }

    /**
     * Puts this node's application to the leader, or another's. The leader sends only the records that this node lacks, and the answer
     * gets the rest from here.
     */
    public CompletableFuture<Reply> askToJoin(Address leader, Request.Join join) {
        // The directory takes a view's records before that becomes the latest, so it has at least those.
        View held = view;
        Collection<NodeRecord> records = directory.records();
        return calls.send(leader, join.holding(held == null ? null : held.stamp()), Joiner.LONGEST_WAIT)
                .thenApplyAsync(
                        reply -> reply instanceof Reply.Joined joined ? joined.completedBy(records) : reply, loop);
    }

    /** Has the node try a leader, if it is looking for one. If it follows another, the two may be of different foundings. */
    public void announce(Leader leader) {
        loop.execute(() -> {
            joiner.hint(leader);
            Leader own = lastLeader();
            if (own != null && !own.equals(leader) && !leader.address().equals(who.address())) {
                gossip.compareWith(leader.address());
            }
        });
    }

    /** Spreads a whole view that this node has issued as the leader. */
    public void publish(View whole) {
        loop.execute(() -> gossip.publish(whole));
    }

    private void join(Reply.Joined answer) throws IOException {
        NodeRecord self = answer.self();
        View whole = answer.view();
        View held = view;
        View latest = held != null && held.stamp().isAfter(whole.stamp()) ? held : whole;
        replicas.joined(answer);
        if (latest.equals(whole)) {
            directory.dropErased(whole.changed());
            directory.update(whole.changed(), latest.voters(), latest.nextVoters());
        }
        admitted = self;
        listener.joined(self, whole.stamp().history());
        history = whole.stamp().history();
        follow(latest.after(held == null ? 0 : held.stamp().version(), directory.records()));
        joiner.tellReady(whole.leader(), new Request.Ready(who));
        reportReplicas();
    }

    /** If acting on a view fails, the last one is put back, so that a neighbour sends it again. */
    private void follow(View news) {
        if (news.erasedAt() > news.since()) {
            directory.dropErased(news.changed());
        }
        directory.update(news.changed(), news.voters(), news.nextVoters());
        directory.setLeader(news.leader().address());
        directory.setScale(news.scale());
        search.votersAre(news.voters());
        if (!news.voters().equals(transport.grid().voters())) {
            LOG.info("the voters are now {}", news.voters());
        }
        if (view == null
                || !news.changed().isEmpty()
                || !news.voters().equals(transport.grid().voters())) {
            transport.follow(directory.grid(config, news.voters()));
        }
        NodeRecord self = directory.latest(Objects.requireNonNull(admitted));
        boolean erased = news.erasedAt() > self.changedAt() && directory.isRetired(self.disk());
        boolean member = self.who().equals(who) && !self.standing().isRetired() && !erased;
        if (member) {
            List<NodeRecord> live =
                    directory.records().stream().filter(NodeRecord::isLive).toList();
            health.follow(ProbeAssignment.of(
                    self,
                    live,
                    transport.grid(),
                    news.leader(),
                    crowded || news.plans().isEmpty()));
        } else {
            loop.execute(joiner::seek);
        }
        if (!news.leader().equals(lastLeader())) {
            leaderDoubted = false;
        }
        // The hosts report to whoever is named here as soon as they hear of the change.
        View before = view;
        view = news;
        try {
            listener.viewed(news);
        } catch (RuntimeException | OutOfMemoryError e) {
            view = before;
            throw e;
        }
        joiner.follows(news.leader());
        if (member) {
            joiner.stop();
        }
    }

    /** A node that the leader takes for a voter reports too if it has no replica, since that is how a wiped one is found. */
    private void reportReplicas() {
        replicas.stayAwake();
        CommitWatermark watermark = replicas.watermark().get();
        Leader leader = lastLeader();
        List<String> held = replicas.held();
        boolean voting = !held.isEmpty() || transport.grid().voters().contains(who.address());
        if (leader == null || !voting || refused) {
            leaderDoubted = false;
            return;
        }
        replicas.loaded().forEach(voter -> voter.fence().vouchFor(leader.term()));
        var report = new Request.HoldsReplica(who.address(), held, replicas.serving(leader.term()), watermark);
        CompletableFuture<Reply> answer = calls.send(leader.address(), report, TIMEOUT);
        var _ = answer.thenAccept(reply -> {
            if (reply instanceof Reply.Retired(List<String> retired, CommitWatermark committed)) {
                replicas.heardFromLeader(leader.address(), retired, committed);
            } else if (reply instanceof Reply.Redirect && leader.equals(lastLeader())) {
                replicas.doubt(leader.address());
            } else if (reply instanceof Reply.Superseded) {
                listener.superseded();
            }
        });
        Duration patience = REPLICA_REPORT_GAP.multipliedBy(3).plus(calls.allowance(leader.address(), report));
        var _ = loop.limit(answer.copy(), patience).whenComplete((reply, _) -> {
            if (leader.equals(lastLeader())) {
                leaderDoubted = !(reply instanceof Reply.Retired || Reply.NotYet.BUSY.equals(reply));
            }
        });
    }

    private CompletableFuture<Reply> askLeader(Request.ForLeader request) {
        Leader known = lastLeader();
        return known == null
                ? CompletableFuture.failedFuture(new IOException("this node has not found the leader yet"))
                : calls.send(known.address(), request, TIMEOUT);
    }

    /** Connects the parts, which know this class only by these interfaces. */
    private final class Events implements Joiner.Candidate, Gossip.Holder, Health.Listener {
        @Override
        public Request.WhoLeads question() {
            search.fellowsAre(replicas.fellows());
            return new Request.WhoLeads(
                    replicas.held().isEmpty() ? null : who.address(),
                    replicas.watermark().get().log());
        }

        @Override
        public Request.Join application() {
            CommitWatermark watermark = replicas.watermark().get();
            return new Request.Join(
                    who,
                    history,
                    watermark,
                    replicas.watermark().noncesUpTo(watermark),
                    admitted == null ? listener.index() : IndexSummary.EMPTY);
        }

        @Override
        public boolean accepts(Reply reply) {
            if (reply instanceof Reply.Refused(String why) && !refused) {
                refused = true;
                listener.refused(why);
            } else if (reply.equals(Reply.NotYet.FOUNDED_AGAIN)) {
                log.report(Reply.NotYet.FOUNDED_AGAIN.why());
            } else if (reply instanceof Reply.Copied verdict && !refused) {
                refused = true;
                listener.copied(verdict);
            } else if (reply instanceof Reply.Superseded) {
                listener.superseded();
            } else if (reply instanceof Reply.Joined answer && !refused) {
                try {
                    join(answer);
                    return true;
                } catch (IOException | RuntimeException e) {
                    LOG.warn("{}: could not act on having joined, and will ask again", who.address(), e);
                }
            }
            return refused;
        }

        @Override
        public int crowd() {
            return replicas.held().isEmpty()
                    ? Math.max(config.founders().size(), directory.live().size())
                    : 0;
        }

        @Override
        public @Nullable View view() {
            return refused ? null : view;
        }

        @Override
        public void adopt(View later) {
            View held = Objects.requireNonNull(view);
            if (!later.stamp().isAfter(held.stamp())) {
                if (later.leader().term() > held.leader().term()) {
                    // A later leader that knows less is of another history, and must hear of this one.
                    joiner.seek();
                }
                return;
            }
            // A view of this history may be behind the watermark only if its own leader has since given that.
            CommitWatermark watermark = replicas.watermark().get();
            if (later.includes(watermark)) {
                replicas.watermark().learnLatest(later.leaderHistory().nonces());
                replicas.watermark().raise(later.watermark());
            } else if (later.stamp().version() >= watermark.version()
                    || later.leader().term() != watermark.log().term()) {
                // The view is of another history, or this node has missed many leaders. Only the leader can tell.
                joiner.seek();
                return;
            }
            follow(later.after(held.stamp().version(), later.changed()));
        }

        @Override
        public void hint(Leader leader) {
            joiner.hint(leader);
        }

        @Override
        public void meet(Address node, View.Stamp theirs) {
            otherFoundings.meet(node, theirs, () -> gossip.compareWith(node));
        }

        @Override
        public void leaderFailed(Address leader) {
            listener.leaderFailed(leader);
        }

        @Override
        public void doubtsLeader(Address leader) {
            replicas.doubt(leader);
        }

        @Override
        public boolean awaitsLeader() {
            return replicas.awaitsLeader();
        }

        @Override
        public void unheeded() {
            loop.execute(joiner::seek);
        }
    }
}
