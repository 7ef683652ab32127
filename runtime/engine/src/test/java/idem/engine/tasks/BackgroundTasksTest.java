package idem.engine.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundTasksTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 3", "3, 50", "4, 2000"})
    @SuppressWarnings("NullAway") // These tasks never run, and so need no queue.
    void theOldestComesFirstHoweverTasksComeAndGo(long seed, int meanRun) {
        var random = new Random(seed);
        var background = new BackgroundTasks();
        List<OwnTask> expected = new ArrayList<>();
        long number = 0;
        for (int step = 0; step < 20_000; step++) {
            boolean growing = step % 4000 < 1800;
            if (expected.isEmpty() || random.nextInt(10) < (growing ? 7 : 3)) {
                number = random.nextInt(meanRun) == 0 ? random.nextInt(500) : number + random.nextInt(2);
                expected.add(new OwnTask(null, step, number, Object.class, new int[0]));
                background.add(expected.getLast());
            } else {
                OwnTask first = background.first();
                assertThat(first.number())
                        .isEqualTo(expected.stream()
                                .mapToLong(OwnTask::number)
                                .min()
                                .orElseThrow());
                OwnTask gone = random.nextBoolean() ? first : expected.get(random.nextInt(expected.size()));
                assertThat(expected.remove(gone)).isTrue();
                background.remove(gone);
            }
            assertThat(background.size()).isEqualTo(expected.size());
            if (step % 1000 == 0) {
                List<OwnTask> listed = new ArrayList<>();
                background.forEach(listed::add);
                assertThat(listed).containsExactlyInAnyOrderElementsOf(expected);
            }
        }
    }
}
