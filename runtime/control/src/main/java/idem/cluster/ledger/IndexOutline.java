package idem.cluster.ledger;

import java.util.Map;
import java.util.Set;

/**
 * What an index has of the ledger's runs, in a size that does not grow with those that are merely kept.
 *
 * @param listed by identity, the runs that may yet change, and those on which it has been found to differ from the ledger
 * @param wholeGroups the {@link IndexedRun#groupOf groups} of which every run that it has is listed
 * @param lastRun it has had no run with a higher number from a leader
 * @param digestOfRest the sum of the {@link IndexedRun#digest digests} of the runs that are not listed
 */
public record IndexOutline(Map<String, IndexedRun> listed, Set<Integer> wholeGroups, long lastRun, long digestOfRest) {}
