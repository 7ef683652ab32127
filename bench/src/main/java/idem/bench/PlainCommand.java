package idem.bench;

import idem.bench.jobs.Answers;
import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import idem.bench.plain.Yardsticks;
import idem.examples.catloss.CatLoss;
import idem.workloads.Expected;
import idem.workloads.PlainLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bench/run plain}. */
@Command(name = "plain", description = "Time a workload in one plain loop, with no objects or messages.")
final class PlainCommand implements Callable<Integer> {
    @Parameters(paramLabel = "WORKLOAD", description = "${COMPLETION-CANDIDATES}.")
    private Workload workload = Workload.SMALL;

    @Mixin
    private JobOptions input = new JobOptions();

    /**
     * Lets the plain loop use every core. It is off so that the loop stands for one core. Turn it on to compare with a
     * whole machine. See journal/baseline.md, though the gain of this switch alone is not recorded there.
     */
    @Option(names = "--parallel", description = "Spread the main job's samples over the cores.")
    private boolean parallel;

    @Option(names = "--out", paramLabel = "DIR", description = "Write the results here, untimed.")
    private @Nullable Path out;

    @Override
    public Integer call() throws IOException {
        try (Workspace workspace = new Workspace()) {
            workspace.discard();
            Job job = input.prepare(workload, workspace.folder());
            Map<String, byte[]> results = job.program() == CatLoss.class ? timeMainJob(job) : timeExample(job);
            if (out != null) {
                Files.createDirectories(out);
                for (Map.Entry<String, byte[]> result : results.entrySet()) {
                    Files.write(out.resolve(result.getKey()), result.getValue());
                }
            }
            return 0;
        }
    }

    private Map<String, byte[]> timeMainJob(Job job) throws IOException {
        var watch = new Stopwatch();
        PlainLoop.Answer answer = PlainLoop.run(job.input(), parallel);
        Printout.line(
                "%s, seed %d: %d requests, SHA-256 %s",
                workload, input.seed(), answer.requests(), Expected.sha256Of(answer.results()));
        watch.printFigures();
        Answers.inUsersCache().keep(job.input(), answer);
        return answer.results();
    }

    private Map<String, byte[]> timeExample(Job job) {
        var watch = new Stopwatch();
        Map<String, byte[]> results = Yardsticks.run(job);
        Printout.line("%s: SHA-256 %s", workload, Expected.sha256Of(results));
        watch.printFigures();
        return results;
    }
}
