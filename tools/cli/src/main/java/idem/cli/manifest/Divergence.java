package idem.cli.manifest;

import idem.reference.Reference.Served;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Milestones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The object at which a recorded run most likely parted from the reference's, and the requests among which it did.
 * Milestones bracket those requests, and a trace of the reference, given to {@link #observe}, names them.
 */
public final class Divergence {
    private static final int MOST_LISTED = 16;

    private final int id;
    private final History recorded;
    private final History reference;
    private final int differing;
    private final int otherSources;

    /** Both histories began this request with the same hash. It is 0 if they differ from the start. */
    private final long agreed;

    /** The histories differ once this request has begun. It may be past the end of either. */
    private final long parted;

    private final Map<String, List<Long>> firstAndLastByCall = new LinkedHashMap<>();
    private String agreedCall = "";
    private long hashAtAgreed;
    private long hashAfterAgreed;

    private Divergence(int id, History recorded, History reference, int differing, int otherSources) {
        this.id = id;
        this.recorded = recorded;
        this.reference = reference;
        this.differing = differing;
        this.otherSources = otherSources;
        int agreeing = Milestones.agreeing(recorded.milestones(), reference.milestones());
        this.agreed = Milestones.requestAt(agreeing);
        this.parted = Math.min(Milestones.requestAt(agreeing + 1), Math.min(recorded.served(), reference.served()) + 1);
        this.hashAfterAgreed = reference.hash();
    }

    /**
     * Picks, of the objects whose histories differ, one that no other such object calls, even indirectly; and of those,
     * the one that differs at the earliest request.
     *
     * @param senders of each of the reference's objects
     */
    public static Optional<Divergence> first(Account recorded, Account reference, List<int[]> senders) {
        List<History> was = recorded.histories();
        List<History> is = reference.histories();
        List<Integer> suspects = IntStream.range(0, Math.min(was.size(), is.size()))
                .filter(id -> differ(was.get(id), is.get(id)))
                .boxed()
                .sorted(Comparator.comparingInt(id ->
                        Milestones.agreeing(was.get(id).milestones(), is.get(id).milestones())))
                .toList();
        List<Integer> sources = new Upstream(senders).sourcesAmong(suspects);
        return sources.stream()
                .findFirst()
                .map(id -> new Divergence(id, was.get(id), is.get(id), suspects.size(), sources.size() - 1));
    }

    /** Objects of different names are not compared: {@link Account} reports that the wiring differs. */
    private static boolean differ(History was, History is) {
        return was.name().equals(is.name())
                && (was.hash() != is.hash()
                        || was.served() != is.served()
                        || !Arrays.equals(was.milestones(), is.milestones()));
    }

    public int id() {
        return id;
    }

    public String object() {
        return reference.name();
    }

    /** Takes, in order, every request that the object serves on the reference. */
    public void observe(Served request) {
        long number = request.number();
        if (number == agreed) {
            agreedCall = callOf(request);
            hashAtAgreed = request.hash();
        } else if (number > agreed && number <= parted) {
            if (number == agreed + 1) {
                hashAfterAgreed = request.hashBefore();
            }
            firstAndLastByCall.merge(
                    callOf(request), List.of(number, number), (seen, _) -> List.of(seen.getFirst(), number));
        }
    }

    /** Returns the first request that may be the one that differs. It is valid once the trace is complete. */
    public long firstRequest() {
        return mayHaveAnsweredDifferently() ? agreed : agreed + 1;
    }

    /** Returns the last request that may be the first to differ. */
    public long lastRequest() {
        return Math.max(firstRequest(), Math.min(parted, Math.max(recorded.served(), reference.served())));
    }

    /** Says, in a few lines, as much as the record allows. It is valid once the trace is complete. */
    public List<String> describe() {
        List<String> lines = new ArrayList<>();
        lines.add("the first object that differs is " + object()
                + (firstRequest() == lastRequest() ? ", at " : ", at one of ") + span(firstRequest(), lastRequest())
                + " (it served " + recorded.served() + " in the manifest, and " + reference.served()
                + " on the reference)");
        if (mayHaveAnsweredDifferently()) {
            lines.add("  request " + agreed + ": " + agreedCall
                    + " arrived the same, but its reply or what it published may differ");
        }
        firstAndLastByCall.entrySet().stream()
                .limit(MOST_LISTED)
                .forEach(call -> lines.add(
                        "  " + span(call.getValue().getFirst(), call.getValue().getLast()) + ": " + call.getKey()));
        if (firstAndLastByCall.size() > MOST_LISTED) {
            lines.add("  and " + (firstAndLastByCall.size() - MOST_LISTED) + " more pairs of method and sender");
        }
        if (differing > 1) {
            lines.add(
                    "other objects that differ: " + (differing - 1)
                            + (otherSources == 0
                                    ? ", all downstream of this one"
                                    : "; calls from this one do not reach them all, so a reply carried the difference, or it has several causes"));
        }
        return lines;
    }

    /** A milestone is taken as a request begins, so it vouches for that request's arguments but not for its reply. */
    private boolean mayHaveAnsweredDifferently() {
        boolean isLastOfBoth = agreed == recorded.served() && agreed == reference.served();
        return agreed > 0 && (hashAfterAgreed != hashAtAgreed || isLastOfBoth);
    }

    private static String callOf(Served request) {
        return request.method() + " from " + request.sender();
    }

    private static String span(long first, long last) {
        return first == last ? "request " + first : "requests " + first + " to " + last;
    }
}
