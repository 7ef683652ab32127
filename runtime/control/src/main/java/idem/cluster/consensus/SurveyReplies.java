package idem.cluster.consensus;

import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NodeReport;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.transport.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes of a leaderless group have said about their disks, and whether that is enough to reopen a closed replica.
 *
 * <p>A majority of the replicas hold each committed entry. If every replica's node answers, and fewer than that have a stale disk,
 * then one of the answers shows the entry. If the replicas that held it have since left the group, a watermark shows that instead.
 */
final class SurveyReplies {
    private static final VoterReport NOTHING =
            new VoterReport(0, LogPosition.EMPTY, new VoterConfiguration(List.of(), List.of()), false);

    private final Address self;
    private final @Nullable Address partner;
    private final Set<Address> gone;
    private final Map<Address, NodeReport> answers = new LinkedHashMap<>();
    /** A replica that answers from another address than its own may be a copy, and so is not that replica. */
    private final Map<VoterId, NodeReport.Held> reports = new LinkedHashMap<>();

    private final Set<VoterId> unused = new HashSet<>();
    private final Map<Address, LogPosition> watermarks = new LinkedHashMap<>();
    private final Map<Address, LogPosition> claims = new LinkedHashMap<>();
    private final Set<Address> running = new HashSet<>();

    SurveyReplies(Address self, NodeReport own, @Nullable Address partner) {
        this(self, own, partner, Set.of());
    }

    /**
     * @param partner see {@link VoterDisk#partner}
     * @param gone the nodes that a recovery has given up. Each counts as an empty disk, and so as a stale one.
     */
    SurveyReplies(Address self, NodeReport own, @Nullable Address partner, Set<Address> gone) {
        this.gone = gone;
        this.self = self;
        this.partner = partner;
        add(self, own);
    }

    /** A disk of another history, or of one that a recovery has given up, counts as an empty one, however advanced its log may look. */
    void add(Address node, NodeReport answer) {
        answers.put(node, answer);
        reports.clear();
        unused.clear();
        answers.forEach((at, report) -> {
            boolean foreign = isForeign(at);
            watermarks.put(at, foreign ? LogPosition.EMPTY : report.committed());
            if (!foreign) {
                report.replicas().forEach(held -> reports.put(new VoterId(held.id(), at), held));
                report.unused().stream().filter(VoterId::isId).forEach(id -> unused.add(new VoterId(id, at)));
            }
        });
    }

    /** Takes the watermark that a node has shown unasked. That is no answer, and counts only against a floor, and only in place of one. */
    void claim(Address node, LogPosition committed) {
        claims.put(node, committed);
    }

    /** Takes note of nodes that somebody has just heard from. That is no answer either, and bears only on what the operator is told. */
    void areRunning(Collection<Address> nodes) {
        running.addAll(nodes);
    }

    boolean isRunning(Address node) {
        return running.contains(node);
    }

    /** Says whether the group can have a leader without any survey: one is elected, or a majority has forgotten nothing. */
    boolean isOpen() {
        List<VoterId> replicas = mostAdvanced().configuration().replicas();
        long current = replicas.stream()
                .map(reports::get)
                .filter(held -> held != null && held.report().current())
                .count();
        return current > replicas.size() / 2 || showsLeader();
    }

    boolean showsLeader() {
        return reports.values().stream().anyMatch(NodeReport.Held::elected);
    }

    /** Lists the replicas that count, which are those named by the most advanced log so far. */
    List<VoterId> electorate() {
        return mostAdvanced().configuration().all();
    }

    /** Returns a floor if the answers suffice. */
    Optional<Fence.Floor> floor() {
        return floorOfTheDisks(gone).filter(_ -> !hasGoneBack());
    }

    /** Lists the silent voters' nodes, if the others are a majority and lack only their answers. */
    List<Address> awaited() {
        List<Address> silent = silent();
        VoterConfiguration configuration = mostAdvanced().configuration();
        boolean mostAnswer = Stream.of(configuration.replicas(), configuration.outgoing())
                .allMatch(replicas -> replicas.isEmpty()
                        || 2
                                        * replicas.stream()
                                                .filter(replica -> silent.contains(replica.address()))
                                                .count()
                                < replicas.size());
        return mostAnswer
                        && floorOfTheDisks(Set.of()).isEmpty()
                        && floorOfTheDisks(Set.copyOf(silent)).isPresent()
                ? silent
                : List.of();
    }

    /** Says whether the data folders would make a group, which only the voters' {@link ProgressNote}s show to be an old one. */
    boolean isOfRestoredGroup() {
        return hasGoneBack() && floorOfTheDisks(gone).isPresent();
    }

    private Optional<Fence.Floor> floorOfTheDisks(Set<Address> excused) {
        VoterConfiguration configuration = mostAdvanced().configuration();
        if (isContradictedByADisk()
                || !covers(whereFound(configuration.replicas()), excused)
                || (configuration.isChanging() && !covers(configuration.outgoing(), excused))) {
            return Optional.empty();
        }
        long term = reports.values().stream()
                .mapToLong(held -> held.report().term())
                .max()
                .orElseThrow();
        return Optional.of(new Fence.Floor(term, floorLog()));
    }

    /** Says whether there is a sign that the group has gone on without the logs that have been shown. */
    boolean isContradicted() {
        return isContradictedByADisk() || hasGoneBack();
    }

    private boolean hasGoneBack() {
        LogPosition floor = floorLog();
        return answers.entrySet().stream()
                .anyMatch(answer -> !isForeign(answer.getKey())
                        && floor.isBefore(answer.getValue().progress()));
    }

    private boolean isContradictedByADisk() {
        return awaitsPartner() || isSuperseded(self) || !ahead().isEmpty();
    }

    /** Lists the replicas that a log is to be sent to, if it is the most advanced and its holder can't be elected for it. */
    Map<VoterId, LogPosition> behind(VoterId holder) {
        VoterReport best = mostAdvanced();
        List<VoterId> replicas = best.configuration().replicas();
        Map<VoterId, LogPosition> behind = new LinkedHashMap<>();
        if (isMostAdvanced(holder)
                && !(replicas.contains(holder)
                        && best.configuration().established().contains(holder))) {
            reports.forEach((replica, held) -> {
                if (replicas.contains(replica) && held.report().log().isBefore(best.log())) {
                    behind.put(replica, held.report().log());
                }
            });
        }
        return behind;
    }

    /**
     * Picks the one replica that is to stand at once, if every voter has answered, and they show that the latest term's leader has stepped down
     * and that nobody has stood since.
     */
    Optional<VoterId> successorOfAResignedLeader() {
        VoterReport best = mostAdvanced();
        boolean isVacant = silent().isEmpty()
                && isOpen()
                && !showsLeader()
                && !best.configuration().isChanging()
                && reports.values().stream()
                        .allMatch(held -> held.report().term() <= best.log().term());
        return best.configuration().replicas().stream()
                .filter(replica -> isVacant && showsHistory() && isMostAdvanced(replica))
                .filter(replica ->
                        Objects.requireNonNull(reports.get(replica)).report().current())
                .findFirst();
    }

    boolean isMostAdvanced(VoterId replica) {
        NodeReport.Held held = reports.get(replica);
        return held != null && held.report().log().equals(mostAdvanced().log());
    }

    /**
     * Finds one replica of a pair at a new address, if the old one is silent. Every entry is on both replicas, so
     * even a copy may speak for it: if that is old, it is the one stale disk that a pair bears.
     */
    Optional<VoterId> movedFellow() {
        VoterConfiguration configuration = mostAdvanced().configuration();
        List<VoterId> silent = configuration.replicas().stream()
                .filter(replica -> !watermarks.containsKey(replica.address()))
                .toList();
        if (configuration.isChanging() || configuration.replicas().size() != 2 || silent.size() != 1) {
            return Optional.empty();
        }
        return reports.keySet().stream()
                .filter(replica -> replica.id().equals(silent.getFirst().id()))
                .filter(replica -> configuration.replicas().stream()
                        .noneMatch(named -> named.address().equals(replica.address())))
                .findFirst();
    }

    /**
     * Says whether a voter has had a leader too lately for a recovery to have passed it over since, and has neither stopped nor stood still.
     * It is not enough that it has kept running: it may have been cut off, and be named as destroyed. See journal/bugs/one-false-destroyed-gives-two-groups.md.
     */
    boolean rulesOutARecovery() {
        return electorate().stream().anyMatch(voter -> {
            NodeReport.Held held = reports.get(voter);
            return held != null
                    && held.report().current()
                    && !held.report().log().equals(LogPosition.EMPTY)
                    && Objects.requireNonNull(answers.get(voter.address())).hadLeaderLately();
        });
    }

    boolean showsHistory() {
        return !mostAdvanced().log().equals(LogPosition.EMPTY);
    }

    /** Says whether all that has been heard fits a group whose founders are still being started. */
    boolean isOfNewGroup() {
        return !showsHistory()
                && ahead().isEmpty()
                && electorate().stream()
                        .allMatch(
                                replica -> reports.containsKey(replica) || !watermarks.containsKey(replica.address()));
    }

    /** Says whether a new group has a founder that would count as lost if the others began without it. */
    boolean awaitsFounders() {
        return !showsHistory()
                && electorate().size() > 1
                && !electorate().stream().allMatch(this::isIntact);
    }

    List<Address> answered() {
        return List.copyOf(watermarks.keySet());
    }

    /** Lists the nodes whose answers count, and are missing. */
    List<Address> silent() {
        return Stream.concat(
                        electorate().stream().map(VoterId::address),
                        Stream.ofNullable(awaitsPartner() ? partner : null))
                .filter(node -> !watermarks.containsKey(node))
                .distinct()
                .toList();
    }

    /** Lists the nodes that know of a committed entry which no voter has shown. */
    List<Address> ahead() {
        LogPosition floor = floorLog();
        Map<Address, LogPosition> known = new LinkedHashMap<>(claims);
        known.putAll(watermarks);
        return known.entrySet().stream()
                .filter(watermark -> floor.isBefore(watermark.getValue()))
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparing(Address::toString))
                .toList();
    }

    /** Returns the answers of the other disks that counted as empty, which a leader must compare with its ledger. */
    Map<Address, NodeReport> foreignDisks() {
        Map<Address, NodeReport> foreign = new LinkedHashMap<>();
        answers.forEach((node, report) -> {
            if (!node.equals(self) && isForeign(node)) {
                foreign.put(node, report);
            }
        });
        return foreign;
    }

    private boolean isForeign(Address node) {
        return isSuperseded(node) || hasParted(node);
    }

    private boolean isSuperseded(Address node) {
        return answers.values().stream().anyMatch(Objects.requireNonNull(answers.get(node))::isSupersededBy);
    }

    private boolean hasParted(Address node) {
        return !node.equals(self)
                && Objects.requireNonNull(answers.get(node)).hasPartedFrom(Objects.requireNonNull(answers.get(self)));
    }

    private List<VoterId> whereFound(List<VoterId> replicas) {
        Optional<VoterId> moved = movedFellow();
        return replicas.stream()
                .map(replica ->
                        moved.filter(found -> found.id().equals(replica.id())).orElse(replica))
                .toList();
    }

    /** A disk from when its node voted alone can't tell whether the group has grown since, unless its node has kept its notes. */
    private boolean awaitsPartner() {
        List<VoterId> replicas = mostAdvanced().configuration().replicas();
        return partner != null
                && Objects.requireNonNull(answers.get(self)).progress().equals(LogPosition.EMPTY)
                && !watermarks.containsKey(partner)
                && replicas.size() == 1
                && replicas.getFirst().address().equals(self);
    }

    /**
     * An incoming replica counts, since the leader may have ended the change and committed with it alone. One that is only being
     * filled does not.
     */
    LogPosition floorLog() {
        List<VoterId> voters = whereFound(electorate());
        return reports.entrySet().stream()
                .filter(replica ->
                        voters.contains(replica.getKey()) || replica.getValue().elected())
                .map(replica -> replica.getValue().report().log())
                .reduce(LogPosition.EMPTY, LogPosition::max);
    }

    private boolean covers(List<VoterId> replicas, Set<Address> excused) {
        List<NodeReport.Held> heard =
                replicas.stream().map(reports::get).filter(Objects::nonNull).toList();
        if (!showsHistory()) {
            // A history begins only if every founder says that it has none.
            return !replicas.isEmpty()
                    && heard.stream().filter(held -> !held.remade()).count() == replicas.size();
        }
        long current = heard.stream().filter(held -> held.report().current()).count();
        long intact = replicas.stream().filter(this::isIntact).count();
        int minority = (replicas.size() - 1) / 2;
        boolean nobodyLeftToAsk = replicas.stream()
                .map(VoterId::address)
                .allMatch(node -> watermarks.containsKey(node) || excused.contains(node));
        // Half of an even group is in every majority. As many replicas of an odd one elect a leader without help.
        return (nobodyLeftToAsk && intact > minority) || (current > minority && replicas.size() % 2 == 0);
    }

    /**
     * A replica that a leader made is made only once, so its empty log is merely a short one. That of a founder may be a lost
     * disk that was formatted again, until it has taken part in a term, or is among the {@link UnusedReplicas}.
     */
    private boolean isIntact(VoterId replica) {
        NodeReport.Held held = reports.get(replica);
        if (held == null || unused.contains(replica)) {
            return unused.contains(replica);
        }
        VoterReport report = held.report();
        return report.current()
                || !report.log().equals(LogPosition.EMPTY)
                || report.term() > 0
                || (VoterId.termOf(held.id()) > 0 && !held.remade());
    }

    private VoterReport mostAdvanced() {
        return reports.values().stream()
                .map(NodeReport.Held::report)
                .filter(report -> !report.configuration().all().isEmpty())
                .max(Comparator.comparing(VoterReport::log))
                .orElse(NOTHING);
    }
}
