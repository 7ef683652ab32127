package idem.testkit.jit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Looks for generated methods whose answers change once C2 has compiled them. {@code scripts/fuzz-jit} runs it for longer. */
final class HotAgainstCold {
    static final int METHODS_PER_BATCH = 250;

    /** Nodes have one collector or the other, and compile with these settings. Which code goes wrong depends on both. */
    private static final List<List<String>> JVMS = List.of(
            List.of("-XX:+UseSerialGC", "-XX:LoopUnrollLimit=120", "-XX:InlineSmallCode=1000"),
            List.of("-XX:+UseParallelGC", "-XX:LoopUnrollLimit=120", "-XX:InlineSmallCode=1000"),
            List.of("-XX:+UseG1GC"));

    private HotAgainstCold() {}

    /** {@return a line for each difference, with the method's source} */
    static List<String> differences(Execution hot, long firstSeed, int methods, Path folder)
            throws IOException, InterruptedException {
        Batch batch = Batch.of(firstSeed, methods);
        batch.compileInto(folder);
        List<String> jvm = JVMS.get((int) (firstSeed / METHODS_PER_BATCH % JVMS.size()));
        List<String> right = Execution.COLD.run(folder, jvm);
        List<String> given = hot.run(folder, jvm);
        List<String> differences = new ArrayList<>();
        batch.bodies().forEach((name, body) -> {
            List<String> line =
                    right.stream().filter(l -> l.startsWith(name + " ")).toList();
            if (line.size() != 1 || !given.containsAll(line)) {
                differences.add(name + " differs: " + body);
            }
        });
        given.stream().filter(line -> !line.startsWith("m")).forEach(differences::add);
        return differences;
    }

    /** The arguments are an {@link Execution}, the first seed, a number of seconds, and a folder to work in. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Execution hot = Execution.valueOf(arguments[0]);
        long firstSeed = Long.parseLong(arguments[1]);
        Instant end = Instant.now().plus(Duration.ofSeconds(Long.parseLong(arguments[2])));
        Path folder = Files.createDirectories(Path.of(arguments[3]).toAbsolutePath());
        long seed = firstSeed;
        int found = 0;
        do {
            List<String> differences = differences(hot, seed, METHODS_PER_BATCH, folder);
            differences.forEach(System.out::println);
            found += differences.size();
            seed += METHODS_PER_BATCH;
        } while (Instant.now().isBefore(end));
        System.out.printf("%d differences in the %d methods from m%d%n", found, seed - firstSeed, firstSeed);
        System.exit(found == 0 ? 0 : 1);
    }
}
