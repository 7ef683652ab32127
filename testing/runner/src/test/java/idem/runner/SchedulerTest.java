package idem.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SchedulerTest {
    private static final Path PROJECT = Path.of("../..").toAbsolutePath().normalize();

    @Test
    void everyClassRunsOnceAndNoLaneIsShared() throws Exception {
        List<TestClass> tests = IntStream.range(0, 100)
                .mapToObj(i -> test((i % 3 == 0 ? "idem.testkit.simulation.T" : "idem.cli.T") + i))
                .toList();
        Set<Machine.Slot> busy = ConcurrentHashMap.newKeySet();

        List<Result> results = Scheduler.run(tests, machine("0-31", 128), (test, slot) -> {
            assertThat(slot.commandPrefix()).startsWith(test.isSimulated() ? "nice" : "taskset");
            assertThat(busy.add(slot) || test.isSimulated()).isTrue();
            Thread.sleep(2);
            busy.remove(slot);
            return new Result(test, Duration.ZERO, 1, 0, List.of(), PROJECT);
        });

        assertThat(results).extracting(Result::test).containsExactlyInAnyOrderElementsOf(tests);
    }

    @Test
    void lanesAreBoundedByCoresAndByMemory() {
        assertThat(lanesOf(machine("0-1", 24))).containsExactly("0,1");
        assertThat(lanesOf(machine("2-5,8,10-13", 128))).containsExactly("2,3,4,5", "8,10,11,12");
        assertThat(lanesOf(machine("0-31", 24))).hasSize(2);
        assertThat(machine("0", 4).simulations()).isOne();
    }

    @Test
    void aQuickRunTakesNewClassesAndTheShortestThatFit() {
        var timings = new Timings(Map.of("a", 4, "b", 5, "c", 6));
        List<TestClass> tests =
                Stream.of("c", "new", "b", "a").map(SchedulerTest::test).toList();

        assertThat(timings.longestFirst(timings.fitting(tests, machine("0-3", 24), 10)))
                .extracting(TestClass::name)
                .containsExactly("new", "b", "a");
    }

    @Test
    void everyTestInTheProjectIsFound() throws IOException {
        List<Path> found = TestClass.in(PROJECT).stream()
                .map(test ->
                        test.module().resolve("src/test/java/" + test.name().replace('.', '/') + ".java"))
                .toList();

        assertThat(found).containsAll(testsUnder(PROJECT).toList()).hasSizeGreaterThan(300);
    }

    /** Leaves out what the build writes, and sources that are themselves resources. */
    private static Stream<Path> testsUnder(Path path) {
        if (!Files.isDirectory(path)) {
            return Stream.of(path).filter(file -> file.toString().matches(".*/src/test/java/.*Test\\.java"));
        }
        return Stream.of(path.toFile().list((_, name) -> !name.matches("target|resources|\\..*")))
                .flatMap(name -> testsUnder(path.resolve(name)));
    }

    private static List<String> lanesOf(Machine machine) {
        return machine.lanes().stream()
                .map(lane -> lane.commandPrefix().getLast())
                .toList();
    }

    private static Machine machine(String cores, long memoryGiB) {
        return new Machine(Machine.parseCores(cores), memoryGiB << 10, true);
    }

    private static TestClass test(String name) {
        return new TestClass(PROJECT, name);
    }
}
