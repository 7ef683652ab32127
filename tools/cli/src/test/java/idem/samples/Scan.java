package idem.samples;

import idem.api.Future;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** Sums every byte of its input, each weighted by its position. The wiring reads none of them. */
public final class Scan implements Program {
    private static final int READERS = 12;
    private static final long PART_BYTES = 16 << 20;

    public interface Reader {
        Future<Long> sum(InputFile part);
    }

    public interface Report {
        void add(Future<Long> sum);

        void publish();
    }

    @Override
    public void wire(Wiring wiring) {
        Reader[] readers = new Reader[READERS];
        for (int i = 0; i < READERS; i++) {
            readers[i] = wiring.create("reader-" + i, Reader.class, Scan::sum);
        }
        Report report = wiring.create("report", Report.class, new Total(wiring.publisher("sum")));
        int next = 0;
        for (String name : wiring.input().files()) {
            InputFile file = wiring.input().file(name);
            for (long start = 0; start == 0 || start < file.size(); start += PART_BYTES) {
                report.add(readers[next++ % READERS].sum(file.range(start, Math.min(PART_BYTES, file.size() - start))));
            }
        }
        report.publish();
    }

    private static Future<Long> sum(InputFile part) {
        byte[] block = new byte[1 << 16];
        long sum = 0;
        for (long start = 0; start < part.size(); start += block.length) {
            int length = (int) Math.min(block.length, part.size() - start);
            part.read(start, block, 0, length);
            int ofBlock = 0;
            for (int i = 0; i < length; i++) {
                ofBlock += block[i] * (i + 1);
            }
            sum = 31 * sum + ofBlock;
        }
        return Future.of(sum);
    }

    private static final class Total implements Report {
        private final Publisher results;
        private long total;

        Total(Publisher results) {
            this.results = results;
        }

        @Override
        public void add(Future<Long> sum) {
            total = 31 * total + sum.get();
        }

        @Override
        public void publish() {
            results.publish("sum", Long.toString(total));
        }
    }
}
