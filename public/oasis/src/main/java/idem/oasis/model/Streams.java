package idem.oasis.model;

import idem.oasis.tables.Numbering;
import java.util.Arrays;

/**
 * Which random numbers each item draws. Items with the same stream draw the same.
 *
 * @param groupIds what seeds each stream's own numbers
 * @param perils each stream's peril correlation group, numbered from 0
 * @param correlations how much of each stream is its peril's numbers
 * @param perilIds what seeds each peril's numbers
 */
public record Streams(int[] ofItem, long[] groupIds, int[] perils, double[] correlations, long[] perilIds) {
    private record Stream(long group, int peril, double correlation) {}

    static Streams of(long[] groupIds, long[] perilIds, double[] correlations) {
        Numbering<Long> perils = new Numbering<>();
        Numbering<Stream> streams = new Numbering<>();
        int[] ofItem = new int[groupIds.length];
        for (int item = 0; item < ofItem.length; item++) {
            ofItem[item] = streams.add(new Stream(groupIds[item], perils.add(perilIds[item]), correlations[item]));
        }
        int count = streams.size();
        Streams all = new Streams(ofItem, new long[count], new int[count], new double[count], new long[perils.size()]);
        for (int stream = 0; stream < count; stream++) {
            all.groupIds[stream] = streams.key(stream).group();
            all.perils[stream] = streams.key(stream).peril();
            all.correlations[stream] = streams.key(stream).correlation();
        }
        Arrays.setAll(all.perilIds, peril -> perils.key(peril));
        return all;
    }
}
