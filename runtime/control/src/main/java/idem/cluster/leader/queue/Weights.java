package idem.cluster.leader.queue;

import idem.cluster.ledger.QueueTicket;
import idem.cluster.protocol.RunShare;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Divides busy cores between the runs on the nodes: first by priority, then between trials and the rest, then by submitter, and then
 * evenly. It is a pure function. A run gets more than its part whenever others leave a core idle.
 */
final class Weights {
    /** The runs of one priority together get so many times what those of the next lower one do. */
    private static final int PER_PRIORITY = 16;

    /** Likewise, for the trials of a priority and its other runs. */
    private static final int FOR_TRIALS = 3;

    /** With this much, a run still gets a slice of a core every second. */
    private static final int LEAST = RunShare.MOST_WEIGHT / 256;

    private Weights() {}

    static Map<Long, Integer> of(List<Claim> running) {
        Map<Integer, List<Claim>> byPriority = running.stream()
                .collect(Collectors.groupingBy(
                        Claim::priority,
                        () -> new TreeMap<Integer, List<Claim>>(Comparator.reverseOrder()),
                        Collectors.toList()));
        Map<Long, Double> parts = new HashMap<>();
        double part = 1;
        for (List<Claim> peers : byPriority.values()) {
            Map<Boolean, List<Claim>> onTrial = peers.stream()
                    .collect(Collectors.partitioningBy(
                            run -> run.isOn(QueueTicket.Terms.TRIAL) && !run.is(Claim.Sign.OVERDUE)));
            List<Claim> trials = onTrial.getOrDefault(true, List.of());
            List<Claim> others = onTrial.getOrDefault(false, List.of());
            double forOthers = trials.isEmpty() ? part : others.isEmpty() ? 0 : part / (1 + FOR_TRIALS);
            divide(part - forOthers, trials, parts);
            divide(forOthers, others, parts);
            part /= PER_PRIORITY;
        }
        double most = parts.isEmpty() ? 1 : Collections.max(parts.values());
        Map<Long, Integer> weights = new HashMap<>();
        parts.forEach((run, own) ->
                weights.put(run, (int) Math.max(LEAST, Math.round(RunShare.MOST_WEIGHT * own / most))));
        return weights;
    }

    private static void divide(double part, List<Claim> runs, Map<Long, Double> parts) {
        Collection<List<Claim>> bySubmitter =
                runs.stream().collect(Collectors.groupingBy(Claim::submitter)).values();
        for (List<Claim> own : bySubmitter) {
            own.forEach(run -> parts.put(run.id(), part / bySubmitter.size() / own.size()));
        }
    }
}
