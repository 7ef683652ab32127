import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Has twelve workers keep calling one of the methods that C2 of JDK 25.0.3 persists in getting wrong. */
public final class Miscompiled implements Program {
    private static final int[] PLACES = {256, -7, 2, 1000};

    public interface Worker {
        void work(int round);
    }

    record Job(int method, int calls, long[] words) {}

    @Override
    public void wire(Wiring wiring) {
        Map<String, String> settings = new TreeMap<>();
        for (String row : new String(wiring.input().bytes("settings.csv"), StandardCharsets.UTF_8).split("\n")) {
            settings.put(row.split(",")[0], row.split(",")[1].strip());
        }
        int method = List.of("rotate", "product", "range", "wrap", "merge").indexOf(settings.get("case"));
        int rounds = Integer.parseInt(settings.get("rounds"));
        boolean inTasks = settings.get("mode").equals("task");
        for (int id = 0; id < 12; id++) {
            var job = new Job(method, Integer.parseInt(settings.get("calls")), randomWords());
            var worker = new SummingWorker(job, rounds, inTasks, "sum-" + id, wiring.publisher("sum-" + id));
            wiring.create("worker-" + id, Worker.class, worker).work(0);
        }
    }

    private static long[] randomWords() {
        var chance = new Random(7);
        long[] words = new long[256];
        for (int i = 0; i < words.length; i++) {
            words[i] = chance.nextLong();
        }
        return words;
    }

    static final class SummingWorker implements Worker {
        private final Job job;
        private final int rounds;
        private final boolean inTasks;
        private final String result;
        private final Publisher out;
        private long sum;

        SummingWorker(Job job, int rounds, boolean inTasks, String result, Publisher out) {
            this.job = job;
            this.rounds = rounds;
            this.inTasks = inTasks;
            this.result = result;
            this.out = out;
        }

        @Override
        public void work(int round) {
            sum = sum * 31 + (inTasks ? Idem.task(Miscompiled::run, job).get() : run(job));
            if (round + 1 < rounds) {
                Idem.self(Worker.class).work(round + 1);
            } else {
                out.publish(result, Long.toString(sum));
            }
        }
    }

    static long run(Job job) {
        long sum = 0;
        for (int i = 0; i < job.calls(); i++) {
            sum = sum * 31 + call(job.method(), i, job.words());
        }
        return sum;
    }

    static long call(int method, int i, long[] words) {
        return switch (method) {
            case 0 -> rotated(words);
            case 1 -> products(words);
            case 2 -> outside((i >> 1) % 3000 - 1000, i % 2 == 0) ? 1 : 0;
            case 3 -> countDown(i % 2 == 0 ? 40_000 : 9, 20);
            default -> mayInsertAt(PLACES[i & 3], words) ? 1 : 0;
        };
    }

    static long rotated(long[] words) {
        long sum = 0;
        for (int i = 0; i < words.length; i++) {
            sum ^= Long.rotateLeft(words[i], i);
        }
        return sum;
    }

    static long products(long[] words) {
        long sum = 0;
        for (long word : words) {
            sum += (word & -2) * (word >>> 32);
        }
        return sum;
    }

    static boolean outside(int amount, boolean capped) {
        int low = capped ? 0 : Integer.MIN_VALUE;
        int high = capped ? 1000 : Integer.MAX_VALUE;
        return amount < low || amount > high;
    }

    static long countDown(int start, int most) {
        long sum = 0;
        int seen = 0;
        for (int i = start & 0xffff; i > 0; i = (i - 1) & 0x7fff) {
            sum += i;
            if (++seen == most) {
                break;
            }
        }
        return sum;
    }

    static boolean mayInsertAt(int place, long[] words) {
        return words.length == place || (place >= 0 && place < words.length);
    }
}
