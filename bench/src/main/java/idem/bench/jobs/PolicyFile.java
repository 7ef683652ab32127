package idem.bench.jobs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads and thins the main job's policies.csv, as the generator writes it. */
final class PolicyFile {
    private PolicyFile() {}

    /** Keeps the policies that a variant asks for, and numbers them anew. */
    static void thin(Path file, Variant variant) throws IOException {
        List<String> lines = Files.readAllLines(file);
        List<String> rows = lines.subList(1, lines.size());
        String book = commonest(rows, PolicyFile::bookOf);
        String region = commonest(rows, PolicyFile::regionOf);
        List<String> kept = new ArrayList<>(lines.subList(0, 1));
        for (int i = 0; i < rows.size(); i++) {
            String row = rows.get(i);
            boolean ofHub = bookOf(row).equals(book) || regionOf(row).equals(region);
            if (i % variant.everyNth() == 0 || (variant.wholeHubs() && ofHub)) {
                kept.add(kept.size() - 1 + "," + row.split(",", 2)[1]);
            }
        }
        Files.write(file, kept);
    }

    /** The book with the most policies stands for the busiest, whose claims are not known until the run is over. */
    static String largestBook(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        return "book-" + commonest(lines.subList(1, lines.size()), PolicyFile::bookOf);
    }

    private static String commonest(List<String> rows, Function<String, String> keyOf) {
        Map<String, Long> counts =
                rows.stream().collect(Collectors.groupingBy(keyOf, TreeMap::new, Collectors.counting()));
        return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    private static String bookOf(String row) {
        return row.split(",", 3)[1];
    }

    private static String regionOf(String row) {
        return Integer.toString((int) Double.parseDouble(row.split(",", 4)[2]));
    }
}
