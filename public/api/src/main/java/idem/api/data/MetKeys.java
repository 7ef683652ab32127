package idem.api.data;

import idem.api.spi.KeyClasses;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The {@linkplain KeyClasses classes of the keys} on each side of a join or a coGroup. An {@code int} never equals a {@code long}. */
record MetKeys(Map<String, Set<String>> left, Map<String, Set<String>> right) {
    private static final String NUMBERS = "java\\.(lang\\.(Byte|Short|Integer|Long|Float|Double)|math\\..*)";

    MetKeys() {
        this(new TreeMap<>(), new TreeMap<>());
    }

    void add(boolean isLeft, Rows rows) {
        String[] found = KeyClasses.in(rows.keys());
        for (int at = 0; at < found.length; at += 2) {
            namesAt(found[at], isLeft ? left : right).add(found[at + 1]);
        }
    }

    void addAll(MetKeys more) {
        addAll(more.left, left);
        addAll(more.right, right);
    }

    void requireAlike(Head head) {
        for (Map.Entry<String, Set<String>> place : left.entrySet()) {
            Set<String> others = right.get(place.getKey());
            // A list may begin with a tag that says what follows, so within keys only numbers of two types are taken
            // for a mistake.
            if (others != null
                    && Collections.disjoint(place.getValue(), others)
                    && (place.getKey().isEmpty() || (areNumbers(place.getValue()) && areNumbers(others)))) {
                throw new IllegalArgumentException("the keys of a " + (head.isJoin() ? "join" : "coGroup")
                        + (place.getKey().isEmpty() ? " are " : " hold ") + String.join(" or ", place.getValue())
                        + " on the left and " + String.join(" or ", others)
                        + " on the right, which are never equal; have both functions for keys return the same type");
            }
        }
    }

    private static boolean areNumbers(Set<String> classes) {
        return classes.stream().allMatch(name -> name.matches(NUMBERS));
    }

    private static void addAll(Map<String, Set<String>> more, Map<String, Set<String>> into) {
        for (Map.Entry<String, Set<String>> place : more.entrySet()) {
            namesAt(place.getKey(), into).addAll(place.getValue());
        }
    }

    private static Set<String> namesAt(String place, Map<String, Set<String>> side) {
        return side.computeIfAbsent(place, _ -> new TreeSet<>());
    }
}
