package idem.engine.plan;

import java.util.List;

/**
 * The names of the wired objects, end to end. Every node has them all and needs few, so they are not made into strings.
 *
 * @param ends where each name ends, by id
 */
public record Names(String joined, int[] ends) {
    static Names of(List<String> names) {
        StringBuilder joined = new StringBuilder();
        int[] ends = new int[names.size()];
        for (int id = 0; id < ends.length; id++) {
            ends[id] = joined.append(names.get(id)).length();
        }
        return new Names(joined.toString(), ends);
    }

    public int size() {
        return ends.length;
    }

    public String get(int id) {
        return joined.substring(id == 0 ? 0 : ends[id - 1], ends[id]);
    }
}
