package idem.cluster.twin;

import idem.verifier.outcome.History;
import idem.verifier.outcome.Milestones;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An object whose history differs between a run and its twin.
 *
 * @param byRequest the histories had parted by the end of this request, counted from 1
 * @param served the most requests that it has served on either side
 */
record Difference(int id, String object, long byRequest, long served) {
    /**
     * Lists the objects that are seen to differ. Objects share no clock, so the first is the one that had parted after the
     * least share of its requests.
     */
    static List<Difference> between(List<History> run, List<History> twin) {
        return IntStream.range(0, Math.min(run.size(), twin.size()))
                .mapToObj(id -> of(id, run.get(id), twin.get(id)))
                .flatMap(Optional::stream)
                .sorted(Comparator.comparingDouble(found -> found.byRequest / (found.served + 1.0)))
                .toList();
    }

    private static Optional<Difference> of(int id, History one, History other) {
        long served = Math.max(one.served(), other.served());
        int agreeing = Milestones.agreeing(one.milestones(), other.milestones());
        long nextSample = Milestones.requestAt(agreeing + 1);
        if (nextSample <= Math.min(one.served(), other.served())) {
            return Optional.of(new Difference(id, one.name(), nextSample, served));
        }
        boolean areLevel = one.served() == other.served() && one.hash() != 0 && other.hash() != 0;
        return areLevel && one.hash() != other.hash()
                ? Optional.of(new Difference(id, one.name(), served, served))
                : Optional.empty();
    }
}
