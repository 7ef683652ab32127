import idem.api.Future;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** Reads every byte of the input, with an object for each 64 MiB, and adds up one in each KiB. So it times the reading alone. */
public final class ScanBytes implements Program {
    private static final long PART_BYTES = 64 << 20;

    public interface Reader {
        Future<Long> sum(InputFile part);
    }

    public interface Total {
        void publish(List<Future<Long>> parts);
    }

    @Override
    public void wire(Wiring wiring) {
        List<Future<Long>> sums = new ArrayList<>();
        for (String name : wiring.input().files()) {
            InputFile file = wiring.input().file(name);
            for (long start = 0; start < file.size(); start += PART_BYTES) {
                Reader reader = wiring.create("reader-" + sums.size(), Reader.class, ScanBytes::sum);
                sums.add(reader.sum(file.range(start, Math.min(PART_BYTES, file.size() - start))));
            }
        }
        Publisher results = wiring.publisher("sum.txt");
        Total total = parts -> {
            long sum = 0;
            for (Future<Long> part : parts) {
                sum += part.get();
            }
            results.publish("sum.txt", sum + "\n");
        };
        wiring.create("total", Total.class, total).publish(sums);
    }

    private static Future<Long> sum(InputFile part) {
        byte[] block = new byte[1 << 18];
        long sum = 0;
        for (long start = 0; start < part.size(); start += block.length) {
            int length = (int) Math.min(block.length, part.size() - start);
            part.read(start, block, 0, length);
            for (int at = 0; at < length; at += 1024) {
                sum += block[at];
            }
        }
        return Future.of(sum);
    }
}
