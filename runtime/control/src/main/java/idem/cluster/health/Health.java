package idem.cluster.health;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Roster;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Label;
import idem.cluster.transport.LinkListener;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One node's part in finding failures. Any thread may call it. */
public final class Health implements LinkListener {
    /** Is called on the network's loop. */
    public interface Listener {
        /** Most voters miss the leader. */
        void leaderFailed(Address leader);

        /** This node misses the leader, or is about to. */
        default void doubtsLeader(Address leader) {}

        /** Says whether this voter gives a silent leader longer, and so moves nothing against it yet. */
        default boolean awaitsLeader() {
            return false;
        }

        /** The leader does nothing about this node's complaints, so its view may be out of date. */
        void unheeded();
    }

    /** The control group, as a leader has it. Any thread may call it. */
    public interface Court {
        Roster roster();

        /** Hears which live nodes several judges accuse or are about to, whenever that changes. They have yet to fail a challenge. */
        void accused(Set<Integer> nodes);

        /** Lists the nodes that an earlier leader suspected, and that keep their shards until they have failed this one's challenge too. */
        Set<Integer> unchecked();

        /** Hears which of those are left. */
        void uncheckedAre(Set<Integer> nodes);

        /** Completes once the roster shows the verdict, or it has been given up on. */
        CompletableFuture<?> commit(Entry verdict);
    }

    /** This is less than the least gap between the repeats of a challenge. */
    private static final long COPIES_WITHIN_NS = 100_000_000;

    private final Transport transport;
    private final Loop loop;
    private final Listener listener;
    private final LongSupplier comingPauseMs;
    private @Nullable FailureDetector detector;
    private @Nullable CutDetector verdicts;
    private int self = -1;
    private boolean withdrawn;
    private long answeredChallengeNs;
    private long answeredAtNs;

    /** @param comingPauseMs see {@link idem.cluster.node.Machine#comingPauseMs} */
    public Health(Transport transport, LongSupplier comingPauseMs, Listener listener) {
        this.transport = transport;
        this.comingPauseMs = comingPauseMs;
        this.listener = listener;
        loop = transport.loop();
        transport.addListener(this);
        transport.onMessage(Service.HEALTH, (from, _, body) -> {
            HealthMessage signal = HealthMessage.CODEC.decode(body);
            loop.execute(() -> hear(Objects.requireNonNull(from.address()), signal));
        });
    }

    public void follow(ProbeAssignment duties) {
        loop.execute(() -> {
            self = duties.self().node();
            if (detector == null) {
                detector = new FailureDetector(transport, duties, comingPauseMs, listener);
            } else {
                detector.follow(duties);
            }
        });
    }

    /** Has the node be suspected without waiting for its judges, who excuse one that drops its connections, or ends that. */
    public void withdraw(boolean now) {
        loop.execute(() -> {
            withdrawn = now;
            if (now) {
                asJudge(FailureDetector::accuseSelf);
            }
        });
    }

    /** Begins to give verdicts, as a new leader does. */
    public void preside(Court court) {
        loop.execute(() -> verdicts = new CutDetector(transport, court));
    }

    public void adjourn() {
        loop.execute(() -> {
            asLeader(CutDetector::close);
            verdicts = null;
        });
    }

    @Override
    public void reset(Address peer) {
        loop.execute(() -> asJudge(judge -> judge.connectionBroke(peer)));
    }

    @Override
    public void refused(Address peer) {
        loop.execute(() -> asJudge(judge -> judge.refused(peer)));
    }

    private void hear(Address from, HealthMessage signal) {
        switch (signal) {
            case HealthMessage.Probe _ -> {
                transport.send(from, Service.HEALTH, Label.NONE, new HealthMessage.Echo().encode());
                asJudge(judge -> judge.probedBy(from));
            }
            case HealthMessage.Echo _ -> {}
            case HealthMessage.Notice(long pauseMs) -> asJudge(judge -> judge.noticeFrom(from, pauseMs));
            case HealthMessage.LeaderSilent(long term) -> asJudge(judge -> judge.seconded(from, term));
            case HealthMessage.Challenge(int node, long sinceNs) -> {
                if (node == self && !withdrawn && !hasJustAnswered(sinceNs)) {
                    transport.sendEveryWay(
                            from,
                            Service.HEALTH,
                            new HealthMessage.Answer(node, sinceNs).encode(),
                            detector != null && detector.missesAnyone());
                }
            }
            case HealthMessage.Warning warning -> asLeader(leader -> leader.hear(warning));
            case HealthMessage.Accusation accusation -> asLeader(leader -> leader.hear(accusation));
            case HealthMessage.Answer answer -> asLeader(leader -> leader.hear(answer));
            case HealthMessage.Appeal appeal -> asLeader(leader -> leader.hear(appeal));
        }
    }

    /** A challenge comes by several paths, and after a cut with all its repeats at once. Each answer takes several paths too. */
    private boolean hasJustAnswered(long challengeNs) {
        long nowNs = loop.nanoTime();
        if (challengeNs == answeredChallengeNs && nowNs - answeredAtNs < COPIES_WITHIN_NS) {
            return true;
        }
        answeredChallengeNs = challengeNs;
        answeredAtNs = nowNs;
        return false;
    }

    private void asJudge(Consumer<FailureDetector> step) {
        Optional.ofNullable(detector).ifPresent(step);
    }

    private void asLeader(Consumer<CutDetector> step) {
        Optional.ofNullable(verdicts).ifPresent(step);
    }
}
