package idem.examples.fanout;

import idem.api.Publisher;
import idem.examples.common.Scramble;

/** Folds what the holders read into one checksum, in holder order. */
final class SampleCollector implements Fanout.Collector {
    private final Publisher results;
    private final int holders;
    private long checksum;

    SampleCollector(Publisher results, int holders) {
        this.results = results;
        this.holders = holders;
    }

    @Override
    public void read(int holder, long sample) {
        checksum = Scramble.mix(checksum + sample);
        if (holder == holders - 1) {
            results.publish("fanout.csv", "holders,checksum\n" + holders + "," + checksum + "\n");
        }
    }
}
