package idem.engine.partition;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Who can call whom, leaving out the wiring and an object's calls to itself. It is immutable, so several cuts may share it. */
public final class Graph {
    /** What an object is taken to cost, beside 2 for each sender to choose among and 1 for each receiver. */
    private static final int OWN_WEIGHT = 8;

    /** Each object's senders, end to end. */
    private final int[] senders;

    /** By object, and then once more: where its senders start. */
    private final int[] starts;

    private final int[] fanOut;
    private final int[] lastReceiver;
    private final BitSet central = new BitSet();

    /** {@code sendersByObject.get(i)} are the ids of those who can call object i, ascending. */
    public Graph(List<int[]> sendersByObject) {
        starts = new int[sendersByObject.size() + 1];
        fanOut = new int[sendersByObject.size()];
        lastReceiver = new int[fanOut.length];
        int[] listed = new int[fanOut.length];
        int object = 0;
        for (int[] given : sendersByObject) {
            if (listed.length - starts[object] < given.length) {
                listed = Arrays.copyOf(listed, Math.addExact(listed.length / 2, starts[object] + given.length));
            }
            list(object++, given, listed);
        }
        senders = listed;
        // One hop fewer upstream, or each collector of a wide layer would count the few sources above it again and
        // again.
        markCentral(paths(3, true));
        markCentral(paths(2, false));
    }

    int size() {
        return fanOut.length;
    }

    int fanIn(int object) {
        return starts[object + 1] - starts[object];
    }

    int fanOut(int object) {
        return fanOut[object];
    }

    long edges() {
        return starts[size()];
    }

    /** Says whether most of the graph is a few calls upstream or downstream of an object. */
    boolean isCentral(int object) {
        return central.get(object);
    }

    /** {@return the only object that can call this one, or -1} */
    int soleSender(int object) {
        return fanIn(object) == 1 ? senders[starts[object]] : -1;
    }

    /** {@return the only object that this one can call, or -1} */
    int soleReceiver(int object) {
        return fanOut[object] == 1 ? lastReceiver[object] : -1;
    }

    /** Counts the references within shards whose two ends can call each other. */
    long mutualWithin(int[] shardOf) {
        long count = 0;
        for (int object = 0; object < size(); object++) {
            for (int at = starts[object]; at < starts[object + 1]; at++) {
                int sender = senders[at];
                if (shardOf[sender] == shardOf[object]
                        && Arrays.binarySearch(senders, starts[sender], starts[sender + 1], object) >= 0) {
                    count++;
                }
            }
        }
        return count;
    }

    /** Counts the pairs of shards in which the first can call the second. */
    long links(Partition cut) {
        int[] shardOf = cut.shardOf();
        BitSet[] sendersByShard = new BitSet[cut.shards()];
        Arrays.setAll(sendersByShard, _ -> new BitSet());
        for (int object = 0; object < size(); object++) {
            for (int at = starts[object]; at < starts[object + 1]; at++) {
                if (shardOf[senders[at]] != shardOf[object]) {
                    sendersByShard[shardOf[object]].set(shardOf[senders[at]]);
                }
            }
        }
        return Arrays.stream(sendersByShard).mapToLong(BitSet::cardinality).sum();
    }

    long weight(int object) {
        return OWN_WEIGHT + 2L * fanIn(object) + fanOut[object];
    }

    private void list(int object, int[] given, int[] listed) {
        int end = starts[object];
        for (int sender : given) {
            if (sender >= 0 && sender != object) {
                listed[end++] = sender;
                fanOut[sender]++;
                lastReceiver[sender] = object;
            }
        }
        starts[object + 1] = end;
    }

    private void markCentral(int[] paths) {
        for (int object = 0; object < paths.length; object++) {
            if (paths[object] > paths.length / 2) {
                central.set(object);
            }
        }
    }

    /** Counts the paths of up to {@code hops} calls that start at each object, or else end there, up to {@link #size}. */
    private int[] paths(int hops, boolean starting) {
        int[] shorter = new int[size()];
        for (int hop = 0; hop < hops; hop++) {
            int[] longer = new int[size()];
            for (int receiver = 0; receiver < size(); receiver++) {
                for (int at = starts[receiver]; at < starts[receiver + 1]; at++) {
                    int near = starting ? senders[at] : receiver;
                    int far = starting ? receiver : senders[at];
                    longer[near] = Math.min(size(), longer[near] + 1 + shorter[far]);
                }
            }
            shorter = longer;
        }
        return shorter;
    }
}
