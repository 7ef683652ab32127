import idem.cli.archive.DownloadedInput;
import idem.cli.archive.ObjectStore;
import idem.cli.archive.Transfers;
import idem.verifier.input.FileContent;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Times a first request, and then one large file and many small ones, each way, under a new prefix. It checks every byte. */
public class TimeTransfers {
    public static void main(String[] arguments) throws Exception {
        String place = arguments[0] + "/" + System.nanoTime();
        long startNs = System.nanoTime();
        ObjectStore.at(place).list("");
        System.out.printf("first request %.2f s", secondsSince(startNs));
        time("1 x 512 MiB", 1, 512 << 20, ObjectStore.at(place + "/large"));
        time("3,000 x 1 KiB", 3000, 1 << 10, ObjectStore.at(place + "/small"));
        System.out.println();
    }

    private static void time(String name, int count, int size, ObjectStore store) throws Exception {
        Map<String, FileContent> files = new TreeMap<>();
        for (int i = 0; i < count; i++) {
            byte[] bytes = new byte[size];
            new SplittableRandom().nextBytes(bytes);
            files.put("part-" + i, FileContent.of(bytes));
        }
        long startNs = System.nanoTime();
        Transfers.upload(files, store);
        System.out.printf("; %s: up %.2f s", name, secondsSince(startNs));
        startNs = System.nanoTime();
        var input = new DownloadedInput(store);
        System.out.printf(", down %.2f s", secondsSince(startNs));
        for (var file : files.entrySet()) {
            if (!input.open(file.getKey()).sha256().equals(file.getValue().sha256())) {
                throw new AssertionError(file.getKey() + " came back with other bytes");
            }
            store.delete(file.getKey());
        }
    }

    private static double secondsSince(long startNs) {
        return (System.nanoTime() - startNs) / 1e9;
    }
}
