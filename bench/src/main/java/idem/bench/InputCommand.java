package idem.bench;

import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code bench/run input}. */
@Command(
        name = "input",
        description = "Write a workload's input to DIR/input, and name what the standard faults aim at.")
final class InputCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "WORKLOAD", description = "${COMPLETION-CANDIDATES}.")
    private Workload workload = Workload.SMALL;

    @Parameters(index = "1", paramLabel = "DIR")
    private Path folder = Path.of("");

    @Mixin
    private JobOptions input = new JobOptions();

    @Override
    public Integer call() throws IOException {
        Job job = input.prepare(workload, folder);
        Printout.line("program=%s busy=%s publisher=%s", job.name(), job.busyObject(), job.publisher());
        return 0;
    }
}
