package idem.bench;

import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import idem.reference.Reference;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code bench/run reference}. */
@Command(name = "reference", description = "Time a workload on the reference, check included.")
final class ReferenceCommand implements Callable<Integer> {
    @Parameters(paramLabel = "WORKLOAD", description = "${COMPLETION-CANDIDATES}.")
    private Workload workload = Workload.SMALL;

    @Mixin
    private JobOptions input = new JobOptions();

    @Override
    public Integer call() throws IOException {
        try (Workspace workspace = new Workspace()) {
            workspace.discard();
            Job job = input.prepare(workload, workspace.folder());
            var watch = new Stopwatch();
            Printout.line(
                    "%s: receipt %s",
                    workload, Reference.run(job.check(), (_, _) -> {}).receipt());
            watch.printFigures();
            return 0;
        }
    }
}
