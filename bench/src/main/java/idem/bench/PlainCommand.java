package idem.bench;

import idem.bench.jobs.Answers;
import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import idem.bench.trial.Meter;
import idem.workloads.Expected;
import idem.workloads.PlainLoop;
import idem.workloads.Size;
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
@Command(name = "plain", description = "Time the main job in one plain loop, with no objects or messages.")
final class PlainCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SIZE", description = "${COMPLETION-CANDIDATES}.")
    private Size size = Size.SMALL;

    @Mixin
    private JobOptions input = new JobOptions();

    @Option(names = "--parallel", description = "Spread the samples over the cores.")
    private boolean parallel;

    @Option(names = "--out", paramLabel = "DIR", description = "Write the results here, untimed.")
    private @Nullable Path out;

    @Override
    public Integer call() throws IOException {
        try (Workspace workspace = new Workspace()) {
            workspace.discard();
            Job job = input.prepare(Workload.valueOf(size.name()), workspace.folder());
            ProcessHandle self = ProcessHandle.current();
            long startCpuNs = Meter.cpuNs(self);
            long startNs = System.nanoTime();
            PlainLoop.Answer answer = PlainLoop.run(job.input(), parallel);
            double seconds = (System.nanoTime() - startNs) / 1e9;
            Printout.line(
                    "%s, seed %d: %d requests, SHA-256 %s",
                    size, input.seed(), answer.requests(), Expected.sha256Of(answer.results()));
            Printout.figures(seconds, (Meter.cpuNs(self) - startCpuNs) / 1e9, Meter.residentPeakMiB(self));
            Answers.inUsersCache().keep(job.input(), answer);
            if (out != null) {
                Files.createDirectories(out);
                for (Map.Entry<String, byte[]> result : answer.results().entrySet()) {
                    Files.write(out.resolve(result.getKey()), result.getValue());
                }
            }
            return 0;
        }
    }
}
