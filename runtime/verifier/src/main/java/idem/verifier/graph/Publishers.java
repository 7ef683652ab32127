package idem.verifier.graph;

import idem.verifier.program.WiredPublisher;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rule that each result name has one publisher, held by one object. Patterns are indexed by what precedes their
 * star, and compared only where one such prefix starts another, so a publisher for each of many objects stays cheap.
 */
public final class Publishers {
    private final List<Claim> claims = new ArrayList<>();
    private final Map<String, List<Claim>> starredByPrefix = new HashMap<>();
    private final Map<String, Claim> exact = new HashMap<>();
    private final List<Refusal> refusals = new ArrayList<>();

    /** One pattern of the {@code publisher}th publisher that was found. */
    private record Claim(Node holder, int publisher, String pattern, String prefix) {
        boolean isExact() {
            return prefix.length() == pattern.length();
        }

        /** With a star in both, a long enough name can have both prefixes and both suffixes, if they agree. */
        boolean overlaps(Claim starred) {
            if (isExact()) {
                return WiredPublisher.matches(starred.pattern, pattern);
            }
            return suffix().endsWith(starred.suffix()) || starred.suffix().endsWith(suffix());
        }

        private String suffix() {
            return pattern.substring(prefix.length() + 1);
        }
    }

    private Publishers() {}

    /** Refuses each publisher that two objects hold, and each pattern that shares a name with another publisher's. */
    public static List<Refusal> conflicts(List<Node> nodes) {
        Publishers publishers = new Publishers();
        IdentityHashMap<WiredPublisher, Node> holders = new IdentityHashMap<>();
        for (Node node : nodes) {
            for (WiredPublisher publisher : node.publishers()) {
                Node first = holders.putIfAbsent(publisher, node);
                if (first == null) {
                    publisher.patterns().forEach(pattern -> publishers.claim(node, holders.size(), pattern));
                } else {
                    String patterns = String.join(", ", publisher.patterns());
                    publishers.refuse(first, patterns, node, patterns);
                }
            }
        }
        publishers.claims.forEach(publishers::compareWithStarred);
        return publishers.refusals;
    }

    private void claim(Node holder, int publisher, String pattern) {
        int star = pattern.indexOf('*');
        Claim claim = new Claim(holder, publisher, pattern, star < 0 ? pattern : pattern.substring(0, star));
        claims.add(claim);
        if (!claim.isExact()) {
            starredByPrefix
                    .computeIfAbsent(claim.prefix, _ -> new ArrayList<>())
                    .add(claim);
            return;
        }
        Claim first = exact.putIfAbsent(pattern, claim);
        if (first != null && first.publisher != publisher) {
            refuse(first.holder, pattern, holder, pattern);
        }
    }

    private void compareWithStarred(Claim claim) {
        for (int length = 0; length <= claim.prefix.length(); length++) {
            // Two starred patterns with one prefix would each find the other, so only the later one looks.
            boolean mutual = !claim.isExact() && length == claim.prefix.length();
            for (Claim other : starredByPrefix.getOrDefault(claim.prefix.substring(0, length), List.of())) {
                if (mutual && other.publisher >= claim.publisher) {
                    break;
                }
                if (other.publisher != claim.publisher && claim.overlaps(other)) {
                    refuse(other.holder, other.pattern, claim.holder, claim.pattern);
                    return;
                }
            }
        }
    }

    private void refuse(Node first, String firstPattern, Node second, String secondPattern) {
        refusals.add(new Refusal(
                RefusalCode.SHARED_RESULT,
                second.location(),
                "both " + first.name() + " and " + second.name() + " could publish the same result",
                List.of(
                        first.name() + " is given a publisher of " + firstPattern + " at " + first.location(),
                        second.name() + " is given a publisher of " + secondPattern + " at " + second.location()),
                "hand each publisher to one object, with patterns that match no name of another's"));
    }
}
