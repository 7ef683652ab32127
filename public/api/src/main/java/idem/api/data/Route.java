package idem.api.data;

import java.util.List;

/**
 * Which of its rows a stage sends on in one pass.
 *
 * @param next the stage that they go to, which now wants its buckets from {@code from} up to {@code to}
 */
record Route(Shape next, int from, int to) {
    /** Sends each receiver its buckets' rows, in the order of those buckets. */
    void send(Rows rows, boolean endsBlock, List<Inlet> receivers) {
        int[] starts = new int[next.blocks() + 1];
        for (int place : rows.places()) {
            starts[place >>> next.shift()]++;
        }
        int[] totals = new int[receivers.size()];
        for (int bucket = from; bucket < to; bucket++) {
            int count = starts[bucket];
            starts[bucket] = totals[bucket % totals.length];
            totals[bucket % totals.length] += count;
        }
        int[][] chosen = new int[totals.length][];
        for (int receiver = 0; receiver < totals.length; receiver++) {
            chosen[receiver] = new int[totals[receiver]];
        }
        for (int row = 0; row < rows.count(); row++) {
            int bucket = rows.places()[row] >>> next.shift();
            if (bucket >= from && bucket < to) {
                chosen[bucket % chosen.length][starts[bucket]++] = row;
            }
        }
        long bytes = rows.bytes();
        for (int receiver = 0; receiver < chosen.length; receiver++) {
            receivers.get(receiver).take(rows.gather(chosen[receiver]), bytes, endsBlock);
        }
    }
}
