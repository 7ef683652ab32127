package idem.cli.manifest;

import idem.reference.Reference.Served;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Milestones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One object whose recorded history is not the reference's, and the requests among which they parted. Milestones bracket
 * those requests, and a trace of the reference, given to {@link #observe}, names them.
 */
public final class Divergence {
    private static final int MOST_LISTED = 16;

    private final int id;
    private final History recorded;
    private final History reference;

    /** Both histories began this request with the same hash. It is 0 if they differ from the start. */
    private final long agreed;

    /** The histories differ once this request has begun. It may be past the end of either. */
    private final long parted;

    private final Map<String, List<Long>> firstAndLastByCall = new LinkedHashMap<>();
    private final Set<String> callersAnswered = new LinkedHashSet<>();
    private String agreedCall = "";
    private long hashAtAgreed;
    private long hashAfterAgreed;
    private long latestHash;
    private boolean answeredWithinBracket;

    Divergence(int id, History recorded, History reference) {
        this.id = id;
        this.recorded = recorded;
        this.reference = reference;
        int agreeing = Milestones.agreeing(recorded.milestones(), reference.milestones());
        this.agreed = Milestones.requestAt(agreeing);
        this.parted = Math.min(Milestones.requestAt(agreeing + 1), Math.min(recorded.served(), reference.served()) + 1);
        this.hashAfterAgreed = reference.hash();
    }

    /** Objects of different names are not compared: {@link Account} reports that the wiring differs. */
    public static boolean existsBetween(History was, History is) {
        return was.name().equals(is.name())
                && (was.hash() != is.hash()
                        || was.served() != is.served()
                        || !Arrays.equals(was.milestones(), is.milestones()));
    }

    int id() {
        return id;
    }

    public String object() {
        return reference.name();
    }

    /** Takes, in order, every request that the object serves on the reference. */
    void observe(Served request) {
        long number = request.number();
        if (number >= agreed && request.hasFuture()) {
            callersAnswered.add(request.sender());
        }
        if (number == agreed) {
            agreedCall = callOf(request);
            hashAtAgreed = request.hash();
        } else if (number > agreed && number <= parted) {
            if (number == agreed + 1) {
                hashAfterAgreed = request.hashBefore();
            }
            answeredWithinBracket |= request.hashBefore() != latestHash;
            firstAndLastByCall.merge(
                    callOf(request), List.of(number, number), (seen, _) -> List.of(seen.getFirst(), number));
        }
        latestHash = request.hash();
    }

    long agreed() {
        return agreed;
    }

    /** Says whether every request arrived the same, so that only what the object made of the last can differ. */
    boolean hadSameRequests() {
        return agreed > 0 && agreed == recorded.served() && agreed == reference.served();
    }

    /** Says whether only a request can have differed, so that no reply to this object is a cause. */
    boolean differsByRequest() {
        return !answeredWithinBracket && !hadSameRequests() && recorded.served() == reference.served();
    }

    /** Names the senders that were given a reply that may differ. It is valid once the trace is complete. */
    Set<String> callersAnswered() {
        return callersAnswered;
    }

    /** Returns the first request that may be the one that differs. It is valid once the trace is complete. */
    public long firstRequest() {
        return mayHaveAnsweredDifferently() ? agreed : agreed + 1;
    }

    /** Returns the last request that may be the first to differ. */
    public long lastRequest() {
        return Math.max(firstRequest(), Math.min(parted, Math.max(recorded.served(), reference.served())));
    }

    /** Names the object and the requests. It is valid once the trace is complete. */
    String summary() {
        return object()
                + (firstRequest() == lastRequest() ? ", at " : ", at one of ")
                + span(firstRequest(), lastRequest());
    }

    /** Says, in a few lines, as much as the record allows. It is valid once the trace is complete. */
    List<String> describe() {
        List<String> lines = new ArrayList<>();
        lines.add("the first object that differs is " + summary()
                + " (it served " + recorded.served() + " in the manifest, and " + reference.served()
                + " on the reference)");
        if (mayHaveAnsweredDifferently()) {
            lines.add(
                    "  request " + agreed + ": " + agreedCall + " arrived the same, but its reply or what it published "
                            + (hadSameRequests() ? "differs" : "may differ"));
        }
        firstAndLastByCall.entrySet().stream()
                .limit(MOST_LISTED)
                .forEach(call -> lines.add(
                        "  " + span(call.getValue().getFirst(), call.getValue().getLast()) + ": " + call.getKey()));
        if (firstAndLastByCall.size() > MOST_LISTED) {
            lines.add("  and " + (firstAndLastByCall.size() - MOST_LISTED) + " more pairs of method and sender");
        }
        return lines;
    }

    /** A milestone is taken as a request begins, so it vouches for that request's arguments but not for its reply. */
    private boolean mayHaveAnsweredDifferently() {
        return hadSameRequests() || (agreed > 0 && hashAfterAgreed != hashAtAgreed);
    }

    private static String callOf(Served request) {
        return request.method() + " from " + request.sender();
    }

    private static String span(long first, long last) {
        return first == last ? "request " + first : "requests " + first + " to " + last;
    }
}
