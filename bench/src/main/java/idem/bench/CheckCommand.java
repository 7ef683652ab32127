package idem.bench;

import idem.bench.jobs.Answers;
import idem.bench.jobs.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code bench/run check}. */
@Command(name = "check", description = "Check a folder of results from a run elsewhere; give the --seed of its input.")
final class CheckCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "WORKLOAD", description = "${COMPLETION-CANDIDATES}.")
    private Workload workload = Workload.SMALL;

    @Parameters(index = "1", paramLabel = "DIR", description = "The results.")
    private Path results = Path.of("");

    @Mixin
    private JobOptions input = new JobOptions();

    @Override
    public Integer call() throws IOException {
        Map<String, byte[]> found = Answers.filesIn(results);
        try (Workspace workspace = new Workspace()) {
            workspace.discard();
            Optional<String> difference = input.answer(workload, input.prepare(workload, workspace.folder()))
                    .difference(found);
            Printout.line(
                    "%s, seed %d: %s",
                    workload, input.seed(), difference.orElse("every byte of " + found.size() + " results is right"));
            return difference.isPresent() ? 1 : 0;
        }
    }
}
