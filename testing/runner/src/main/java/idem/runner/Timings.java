package idem.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** How many seconds each class took in a recorded run. They order the classes, and no verdict depends on them. */
record Timings(Map<String, Integer> seconds) {
    /** Each line has a class's name, a tab, and its seconds. */
    static Timings read(Path file) throws IOException {
        return new Timings(Files.readAllLines(file).stream()
                .map(line -> line.split("\t", 2))
                .collect(Collectors.toMap(fields -> fields[0], fields -> Integer.parseInt(fields[1]))));
    }

    static void write(Path file, List<Result> results) throws IOException {
        Files.write(
                file,
                results.stream()
                        .map(result ->
                                result.test().name() + "\t" + (result.time().toSeconds() + 1))
                        .sorted()
                        .toList());
    }

    /** Puts first the classes that have no record, since they may be long, and then the others from the longest. */
    List<TestClass> longestFirst(List<TestClass> tests) {
        return tests.stream()
                .sorted(Comparator.comparingInt(test -> -seconds.getOrDefault(test.name(), Integer.MAX_VALUE)))
                .toList();
    }

    /** Returns the classes that have no record, and as many of the shortest as the machine can run in the time. */
    List<TestClass> fitting(List<TestClass> tests, Machine machine, int limitSeconds) {
        List<TestClass> chosen = new ArrayList<>();
        int lanesLeft = machine.lanes().size() * limitSeconds;
        int simulationsLeft = machine.simulations() * limitSeconds;
        for (TestClass test : longestFirst(tests).reversed()) {
            int cost = seconds.getOrDefault(test.name(), 0);
            if (cost <= Math.min(limitSeconds, test.isSimulated() ? simulationsLeft : lanesLeft)) {
                chosen.add(test);
                if (test.isSimulated()) {
                    simulationsLeft -= cost;
                } else {
                    lanesLeft -= cost;
                }
            }
        }
        return chosen;
    }
}
