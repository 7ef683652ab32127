package idem.oasis.tables;

import java.util.Arrays;

/**
 * Some numbers from 0, sorted into groups.
 *
 * @param starts group g is {@code members} from {@code starts[g]} up to {@code starts[g + 1]}
 */
public record Groups(int[] starts, int[] members) {
    /** Puts each number below {@code count} in the group that {@code groupOf} gives it, unless that is negative. Each group ascends. */
    public static Groups of(int[] groupOf, int count, int groups) {
        int[] starts = new int[groups + 1];
        for (int member = 0; member < count; member++) {
            if (groupOf[member] >= 0) {
                starts[groupOf[member] + 1]++;
            }
        }
        for (int group = 0; group < groups; group++) {
            starts[group + 1] += starts[group];
        }
        int[] next = starts.clone();
        int[] members = new int[starts[groups]];
        for (int member = 0; member < count; member++) {
            if (groupOf[member] >= 0) {
                members[next[groupOf[member]]++] = member;
            }
        }
        return new Groups(starts, members);
    }

    public int[] get(int group) {
        return Arrays.copyOfRange(members, starts[group], starts[group + 1]);
    }

    public int size(int group) {
        return starts[group + 1] - starts[group];
    }
}
