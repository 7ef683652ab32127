package idem.bench.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Build;
import idem.engine.wire.RecordCodec;
import idem.examples.hello.Hello;
import idem.workloads.PlainLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnswersTest {
    private static final Answer STALE = Answer.of(Map.of(), List.of(), 0, "stale");

    @TempDir
    Path kept;

    @TempDir
    Path input;

    @Test
    void onlyTheBuildThatMadeAReceiptIsGivenItAgain() throws IOException {
        Job job = new Job(Hello.class, input, "", "");
        Answer right = new Answers(kept, "old", "loop").ofReference(job);
        spoilWhatIsKept();

        assertThat(new Answers(kept, "old", "loop").ofReference(job)).isEqualTo(STALE);
        assertThat(new Answers(kept, "new", "loop").ofReference(job)).isEqualTo(right);
    }

    @Test
    void thePlainLoopsAnswerOutlastsEveryChangeButItsOwn() throws IOException {
        Path small = Workload.SMALL.prepare(2, Map.of(), input.resolve("small")).input();
        Answer right = new Answers(kept, "old", "loop").ofPlainLoop(small);
        spoilWhatIsKept();

        assertThat(new Answers(kept, "new", "loop").ofPlainLoop(small)).isEqualTo(STALE);
        assertThat(new Answers(kept, "old", "new loop").ofPlainLoop(small)).isEqualTo(right);
        assertThat(new Answers(kept).plainBuild()).isEqualTo(Build.hashOfModules(PlainLoop.class));
    }

    @Test
    void aRenamedFileMakesAnotherInput() throws IOException {
        Job job = new Job(Hello.class, input, "", "");
        Path file = Files.writeString(input.resolve("one.txt"), "the same bytes");
        var _ = new Answers(kept).ofReference(job);
        spoilWhatIsKept();
        assertThat(new Answers(kept).ofReference(job)).isEqualTo(STALE);

        Files.move(file, input.resolve("two.txt"));
        assertThat(new Answers(kept).ofReference(job)).isNotEqualTo(STALE);
    }

    private void spoilWhatIsKept() throws IOException {
        try (Stream<Path> files = Files.list(kept)) {
            for (Path file : files.toList()) {
                Files.write(file, RecordCodec.of(Answer.class).encode(STALE));
            }
        }
    }
}
