package idem.cluster.speed;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.membership.Directory;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.View;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Label;
import idem.cluster.transport.Linger;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in finding the {@link Steals}: its own readings, and the verdicts while it leads. Any thread may call it. */
public final class StealRating {
    /** Verdicts change together, so that one round of moves serves them all. */
    private static final int READINGS_PER_REVIEW = 4;

    /** By then a new leader has heard from every node. */
    private static final int READINGS_TO_FIRST_REVIEW = 3;

    private static final int MOST_NAMED = 8;

    private static final Linger LINGER = Linger.upTo(300_000_000);

    private static final Logger LOG = LoggerFactory.getLogger(StealRating.class);

    private final Transport transport;
    private final Directory directory;
    private final Supplier<Optional<CpuTimes>> machine;
    private final LongSupplier wakeUpNs;
    private final Loop loop;
    private final Map<Integer, Steal> reports = new HashMap<>();
    private @Nullable StealMeter meter;
    private @Nullable Leader leader;
    private List<Address> voters = List.of();
    private int self = -1;
    private int readingsToReview;
    private volatile boolean isMeasuring;
    private volatile Steals steals = Steals.NONE;

    /** Takes a {@code machine} that gives nothing if its system does not count stolen time. */
    public StealRating(
            Transport transport,
            Directory directory,
            Supplier<Optional<CpuTimes>> machine,
            LongSupplier wakeUpNs,
            Loop loop) {
        this.transport = transport;
        this.directory = directory;
        this.machine = machine;
        this.wakeUpNs = wakeUpNs;
        this.loop = loop;
    }

    public void start() {
        transport.onMessage(Service.STEAL, (from, _, body) -> {
            StealMessage message = StealMessage.CODEC.decode(body);
            loop.execute(() -> hear(from.address(), message));
        });
        machine.get().ifPresent(first -> {
            isMeasuring = true;
            loop.execute(() -> meter = new StealMeter(first));
            loop.every(() -> StealMeter.READING_GAP, this::tick);
        });
    }

    /** Takes each view, once the directory has, and this node's number in it. */
    public void follow(View view, int node) {
        if (isMeasuring) {
            loop.execute(() -> see(view, node));
        }
    }

    /** The other voters know only which nodes are preempted, and other nodes know nothing. */
    public Steals steals() {
        return steals;
    }

    private void see(View view, int node) {
        if (meter != null && (node != self || !view.leader().equals(leader))) {
            meter.forgetReports();
        }
        if (!view.leader().equals(leader)) {
            reports.clear();
            readingsToReview = READINGS_TO_FIRST_REVIEW;
        }
        self = node;
        leader = view.leader();
        voters = view.voters();
    }

    private void tick() {
        Leader leading = leader;
        if (leading == null || meter == null) {
            return;
        }
        StealMeter own = meter;
        long wakingNs = directory.scale().isLarge() ? wakeUpNs.getAsLong() : 0;
        machine.get()
                .flatMap(times -> own.read(times, wakingNs))
                .ifPresent(steal -> send(leading.address(), new StealMessage.Lost(self, steal)));
        if (leading.address().equals(transport.self().address()) && --readingsToReview <= 0) {
            readingsToReview = READINGS_PER_REVIEW;
            review();
        }
    }

    private void review() {
        List<NodeRecord> members = directory.records().stream()
                .filter(record -> !record.standing().isRetired())
                .toList();
        reports.keySet()
                .retainAll(Set.copyOf(members.stream().map(NodeRecord::node).toList()));
        // A node that is suspected keeps its verdict, which it would need again at its return.
        Steals before = steals;
        steals = before.review(members.stream().map(NodeRecord::node).sorted().toList(), reports, directory.scale());
        if (!steals.preempted().equals(before.preempted())) {
            List<Integer> newcomers = steals.preempted().stream()
                    .filter(node -> !before.preempted().contains(node))
                    .sorted(Comparator.comparingInt(steals::permilleOf).reversed())
                    .toList();
            LOG.info(
                    "runs leave out {} nodes that their hypervisors hold up most, {} of them from now on: {}",
                    steals.preempted().size(),
                    newcomers.size(),
                    newcomers.stream()
                            .limit(MOST_NAMED)
                            .map(node -> node + " " + reports.get(node))
                            .toList());
        }
        // A node that has just become a voter has missed the earlier ones.
        if (!steals.preempted().isEmpty() || !before.preempted().isEmpty()) {
            var verdicts = new StealMessage.Preempted(
                    steals.preempted().stream().sorted().toList());
            voters.stream()
                    .filter(voter -> !voter.equals(transport.self().address()))
                    .forEach(voter -> send(voter, verdicts));
        }
    }

    private void hear(@Nullable Address from, StealMessage message) {
        switch (message) {
            case StealMessage.Lost(int node, Steal steal) -> reports.put(node, steal);
            case StealMessage.Preempted(List<Integer> nodes) -> {
                if (leader != null && leader.address().equals(from)) {
                    steals = new Steals(Map.of(), Set.copyOf(nodes));
                }
            }
        }
    }

    private void send(Address to, StealMessage message) {
        transport.send(to, Service.STEAL, Label.NONE, StealMessage.CODEC.encode(message), LINGER);
    }
}
