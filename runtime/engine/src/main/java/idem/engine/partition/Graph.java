package idem.engine.partition;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Who can call whom, leaving out the wiring and an object's calls to itself. */
final class Graph {
    /** What an object is taken to cost, beside 2 for each sender to choose among and 1 for each receiver. */
    private static final int OWN_WEIGHT = 8;

    private final int[][] senders;
    private final int[] fanOut;
    private final int[] lastReceiver;
    private long edges;

    Graph(List<int[]> sendersByObject) {
        senders = new int[sendersByObject.size()][];
        fanOut = new int[senders.length];
        lastReceiver = new int[senders.length];
        int object = 0;
        for (int[] given : sendersByObject) {
            int[] others = new int[given.length];
            int count = 0;
            for (int sender : given) {
                if (sender >= 0 && sender != object) {
                    others[count++] = sender;
                    fanOut[sender]++;
                    lastReceiver[sender] = object;
                }
            }
            senders[object++] = count == others.length ? others : Arrays.copyOf(others, count);
            edges += count;
        }
    }

    int size() {
        return senders.length;
    }

    int fanIn(int object) {
        return senders[object].length;
    }

    int fanOut(int object) {
        return fanOut[object];
    }

    long edges() {
        return edges;
    }

    /** {@return the only object that can call this one, or -1} */
    int soleSender(int object) {
        return fanIn(object) == 1 ? senders[object][0] : -1;
    }

    /** {@return the only object that this one can call, or -1} */
    int soleReceiver(int object) {
        return fanOut[object] == 1 ? lastReceiver[object] : -1;
    }

    /** Counts the references within shards whose two ends can call each other. */
    long mutualWithin(int[] shardOf) {
        long count = 0;
        for (int object = 0; object < size(); object++) {
            for (int sender : senders[object]) {
                if (shardOf[sender] == shardOf[object] && Arrays.binarySearch(senders[sender], object) >= 0) {
                    count++;
                }
            }
        }
        return count;
    }

    /** Counts the pairs of shards in which the first can call the second. */
    long links(int[] shardOf) {
        Map<Integer, BitSet> sendersByShard = new HashMap<>();
        for (int object = 0; object < size(); object++) {
            BitSet sending = sendersByShard.computeIfAbsent(shardOf[object], _ -> new BitSet());
            for (int sender : senders[object]) {
                sending.set(shardOf[sender]);
            }
            sending.clear(shardOf[object]);
        }
        return sendersByShard.values().stream().mapToLong(BitSet::cardinality).sum();
    }

    long weight(int object) {
        return OWN_WEIGHT + 2L * fanIn(object) + fanOut[object];
    }

    /** Counts the paths of up to {@code hops} calls that start at each object, or else end there, up to {@link #size}. */
    int[] paths(int hops, boolean starting) {
        int[] shorter = new int[size()];
        for (int hop = 0; hop < hops; hop++) {
            int[] longer = new int[size()];
            for (int receiver = 0; receiver < size(); receiver++) {
                for (int sender : senders[receiver]) {
                    int near = starting ? sender : receiver;
                    int far = starting ? receiver : sender;
                    longer[near] = Math.min(size(), longer[near] + 1 + shorter[far]);
                }
            }
            shorter = longer;
        }
        return shorter;
    }
}
