package idem.cli.manifest;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** Compares files by their hashes. */
public final class Hashes {
    private static final int MOST_LISTED = 5;

    private Hashes() {}

    /**
     * Lists the first few files that are changed, missing or extra, and counts the rest.
     *
     * @param place where {@code found} was found
     */
    public static List<String> differences(
            String kind, Map<String, String> recorded, Map<String, String> found, String place) {
        SortedSet<String> names = new TreeSet<>(recorded.keySet());
        names.addAll(found.keySet());
        names.removeIf(name -> recorded.getOrDefault(name, "").equals(found.get(name)));
        List<String> lines = new ArrayList<>();
        for (String name : names.stream().limit(MOST_LISTED).toList()) {
            if (!found.containsKey(name)) {
                lines.add(kind + " " + name + " is missing from " + place);
            } else if (recorded.containsKey(name)) {
                lines.add(kind + " " + name + " in " + place + " differs from the manifest");
            } else {
                lines.add(kind + " " + name + " in " + place + " is not in the manifest");
            }
        }
        if (names.size() > MOST_LISTED) {
            lines.add("and " + (names.size() - MOST_LISTED) + " more in " + place);
        }
        return lines;
    }
}
