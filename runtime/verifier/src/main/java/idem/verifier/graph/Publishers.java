package idem.verifier.graph;

import idem.verifier.program.WiredPublisher;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rule that each result name has one publisher, held by one object, and is no other result's folder. Patterns are indexed by
 * what precedes their first star, and compared only where one such prefix starts another, so a publisher for each of many objects stays cheap.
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
        publishers.compareFolders();
        return publishers.refusals;
    }

    private void claim(Node holder, int publisher, String pattern) {
        Claim claim = new Claim(holder, publisher, pattern, prefixOf(pattern));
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
                if (other.publisher != claim.publisher && WiredPublisher.overlap(claim.pattern, other.pattern)) {
                    refuse(other.holder, other.pattern, claim.holder, claim.pattern);
                    return;
                }
            }
        }
    }

    /** Folders are far fewer than patterns, and the patterns that could name one are found by their prefixes. */
    private void compareFolders() {
        Map<String, Claim> byFolder = new LinkedHashMap<>();
        NavigableMap<String, List<Claim>> byPrefix = new TreeMap<>();
        for (Claim claim : claims) {
            byPrefix.computeIfAbsent(claim.prefix, _ -> new ArrayList<>()).add(claim);
            for (int end = claim.pattern.indexOf('/'); end >= 0; end = claim.pattern.indexOf('/', end + 1)) {
                byFolder.putIfAbsent(claim.pattern.substring(0, end), claim);
            }
        }
        byFolder.forEach((folder, inside) -> {
            String prefix = prefixOf(folder);
            Stream.concat(
                            IntStream.range(0, prefix.length())
                                    .mapToObj(length -> byPrefix.getOrDefault(prefix.substring(0, length), List.of())),
                            byPrefix.subMap(prefix, prefix + Character.MAX_VALUE).values().stream())
                    .flatMap(List::stream)
                    .filter(file -> WiredPublisher.overlap(file.pattern, folder))
                    .findFirst()
                    .ifPresent(file -> refusals.add(new Refusal(
                            RefusalCode.SHARED_RESULT,
                            inside.holder.location(),
                            "a result that matches " + file.pattern + " could have the name of a folder of "
                                    + inside.pattern,
                            List.of(given(file.holder, file.pattern), given(inside.holder, inside.pattern)),
                            "give the files an ending that no folder has, such as .csv")));
        });
    }

    private static String prefixOf(String pattern) {
        int star = pattern.indexOf('*');
        return star < 0 ? pattern : pattern.substring(0, star);
    }

    private static String given(Node holder, String patterns) {
        return holder.name() + " is given a publisher of " + patterns + " at " + holder.location();
    }

    private void refuse(Node first, String firstPattern, Node second, String secondPattern) {
        refusals.add(new Refusal(
                RefusalCode.SHARED_RESULT,
                second.location(),
                "both " + first.name() + " and " + second.name() + " could publish the same result",
                List.of(given(first, firstPattern), given(second, secondPattern)),
                "hand each publisher to one object, with patterns that match no name of another's"));
    }
}
