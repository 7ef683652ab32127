package idem.engine.coordinator;

import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.ReplayAgreement;
import idem.engine.protocol.Report;
import idem.engine.protocol.WithheldResults;
import idem.engine.run.ExecutionState;
import idem.engine.run.Owner;
import idem.engine.run.ResultList;
import idem.engine.run.SavedResult;
import idem.engine.run.ShardRecord;
import idem.engine.run.Taint;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps the saved results those of one history. After a change of owners, other than a handover, the gate is closed until the replays
 * have done again all of which a trace is left: the words in inboxes, the values of futures, and the saved results. Objects run
 * on meanwhile, so no replay waits for this.
 *
 * <p>A closed gate withholds only the results that a replay may have influenced, as their {@link Taint} shows. Any other was computed
 * wholly by the incarnations that agreed last, so it is of their history. Once it is saved, it is one more trace for the replays to agree with.
 *
 * <p>One answer from each host is enough. A home may learn that it owes a value only after it has agreed, but the shard that saw
 * that value does not agree until the home has compared it.
 */
final class ReplayGate {
    private static final System.Logger LOG = System.getLogger(ReplayGate.class.getName());

    private final Network network;

    /** The hosts that have agreed with the present owners. */
    private final Set<Integer> agreedNodes = new HashSet<>();

    /** For each shard, how many saved results its present incarnation is known to have published. */
    private final Map<Integer, Long> savedByShard = new HashMap<>();

    /** The shards that have been refused. */
    private final Map<Integer, Owner> waiting = new TreeMap<>();

    /** The results that have passed the closed gate, and are yet to be seen saved. */
    private final Set<String> passingNames = new HashSet<>();

    private List<Owner> owners = List.of();
    private int ownersEpoch = ExecutionState.FIRST_INCARNATION;
    private int replayEpoch = ExecutionState.FIRST_INCARNATION;
    private int agreedEpoch;
    private boolean open = true;
    private boolean haveAllAgreed;

    /** The sum of {@link #savedByShard}. */
    private long savedAgain;

    /** How many of the saved results have passed the closed gate. */
    private int passed;

    ReplayGate(Network network) {
        this.network = network;
    }

    void see(ExecutionState execution) {
        owners = execution.shards().stream().map(ShardRecord::owner).toList();
        int latest = Owner.latestIncarnation(owners);
        if (latest > ownersEpoch) {
            replayEpoch = Owner.latestReplay(owners);
            open &= replayEpoch <= ownersEpoch;
            ownersEpoch = latest;
            agreedNodes.clear();
            haveAllAgreed = false;
            savedByShard.clear();
            savedAgain = 0;
        }
    }

    boolean isOpen() {
        return open;
    }

    /** Returns the change of owners after which the gate last opened. No shard has anything left to compare with a replay that is no later. */
    int agreedEpoch() {
        return agreedEpoch;
    }

    boolean isWithholding() {
        return !waiting.isEmpty();
    }

    /** Takes a host's answer. Its counts only grow while the owners stay, so one that was overtaken does no harm. */
    void hear(int node, ReplayAgreement agreement, Set<Integer> nodes, int savedResults) {
        if (open || !nodes.contains(node) || agreement.epoch() != ownersEpoch) {
            return;
        }
        agreement.saved().forEach(count -> count(count.shard(), count.results()));
        int heard = agreedNodes.size();
        if (agreedNodes.add(node) && (heard == nodes.size() / 2 || heard == 9 * nodes.size() / 10)) {
            LOG.log(
                    Level.DEBUG,
                    () -> "epoch " + ownersEpoch + " has " + (heard + 1) + " of " + nodes.size() + " agreements");
        }
        haveAllAgreed = agreedNodes.size() == nodes.size();
        openIfAgreed(node, savedResults);
    }

    /** Hears of each result that the run's state gains. */
    void hearSaved(String name) {
        passed += passingNames.remove(name) ? 1 : 0;
    }

    /** Hears that so many of an admitted report's first results are saved. The hosts' own counts would always trail those of shards that keep saving. */
    void hearFirstSaved(Report.Published published, long first, int savedResults) {
        Owner owner = published.shard() < owners.size() ? owners.get(published.shard()) : Owner.NOBODY;
        if (!open && owner.incarnation() == published.incarnation()) {
            count(published.shard(), published.savedBefore() + first);
            openIfAgreed(owner.node(), savedResults);
        }
    }

    /** Hears that an earlier leader's gate had opened for the owners of {@code epoch}. What had agreed then has agreed for good. */
    void inherit(int epoch) {
        if (!open && epoch <= ownersEpoch) {
            agreedEpoch = Math.max(agreedEpoch, epoch);
            if (epoch >= replayEpoch) {
                LOG.log(Level.DEBUG, () -> "epoch " + epoch + " had all agreements under an earlier leader");
                open();
            }
        }
    }

    void open() {
        open = true;
        agreedEpoch = ownersEpoch;
        passingNames.clear();
        waiting.forEach(this::invite);
        waiting.clear();
    }

    /** Says whether none of the results that were withheld can have been saved since, by an earlier proposal or a recovery of the ledger. */
    boolean stillHolds(WithheldResults withheld, int savedResults) {
        return withheld.savedThen() == savedResults - passed;
    }

    /** Says whether a current owner's report may be saved. If not, it is answered. */
    boolean admits(int node, Report.Published published, List<SavedResult> saved) {
        var owner = new Owner(node, published.incarnation());
        boolean isFirst = published.behind().count() == 0;
        boolean passes = open || isOfAgreedHistory(published);
        if (!isFirst && (passes || !stillHolds(published.behind(), saved.size()))) {
            invite(published.shard(), owner);
        } else if (!passes) {
            withhold(owner, published, saved);
        } else if (!open) {
            waiting.remove(published.shard());
            ResultList known = ResultList.of(saved);
            published.results().stream()
                    .map(SavedResult::name)
                    .filter(name -> known.named(name) == null)
                    .forEach(passingNames::add);
        }
        return passes && isFirst;
    }

    /** Returns the part of a report that was not admitted whose names are saved. Proposing it compares it, and adds no result. */
    Report.Published repeats(Report.Published published, List<SavedResult> saved) {
        ResultList known = ResultList.of(saved);
        return published.only(name -> !open && known.named(name) != null);
    }

    /** The first incarnations have nothing to agree with. */
    private boolean isOfAgreedHistory(Report.Published published) {
        return published.taint() <= Math.max(agreedEpoch, ExecutionState.FIRST_INCARNATION);
    }

    private void count(int shard, long results) {
        savedAgain -= savedByShard.getOrDefault(shard, 0L);
        savedAgain += savedByShard.merge(shard, results, Math::max);
    }

    private void openIfAgreed(int lastNode, int savedResults) {
        if (haveAllAgreed && savedAgain == savedResults) {
            LOG.log(
                    Level.DEBUG,
                    () -> "epoch " + ownersEpoch + " has all agreements, and the last was node " + lastNode + "'s");
            open();
        }
    }

    private void withhold(Owner owner, Report.Published published, List<SavedResult> saved) {
        ResultList known = ResultList.of(saved);
        List<String> fresh = new ArrayList<>();
        List<String> same = new ArrayList<>();
        for (SavedResult result : published.results()) {
            SavedResult earlier = known.named(result.name());
            if (earlier == null) {
                fresh.add(result.name());
            } else if (earlier.standsFor(result)) {
                same.add(result.name());
            }
        }
        if (published.behind().count() > 0 || !fresh.isEmpty()) {
            waiting.put(published.shard(), owner);
        }
        var answer =
                new Direction.Withheld(published.shard(), published.incarnation(), fresh, same, saved.size() - passed);
        network.toHost(owner.node(), answer.toPacket());
    }

    private void invite(int shard, Owner owner) {
        network.toHost(owner.node(), new Direction.OfferAgain(shard, owner.incarnation()).toPacket());
    }
}
