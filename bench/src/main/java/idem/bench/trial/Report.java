package idem.bench.trial;

import idem.bench.faults.SickNodes;
import idem.bench.history.History;
import idem.cluster.protocol.RunStatus;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * How a trial went.
 *
 * @param seconds from the start of submission, the check included, to the last saved result
 * @param status the last that the cluster gave
 * @param counters the last that each node gave, by its number; those of the run itself only if they were asked for as it went
 * @param sick the nodes that were sick at some time
 */
public record Report(
        History history,
        double seconds,
        Cost cost,
        RunStatus status,
        SortedMap<Integer, Map<String, Long>> counters,
        List<SickNodes.Suffered> sick) {}
