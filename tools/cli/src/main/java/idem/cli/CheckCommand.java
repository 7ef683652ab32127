package idem.cli;

import idem.cli.report.Json;
import idem.cli.report.RefusalReport;
import idem.verifier.program.CheckedProgram;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code idem check}. */
@Command(name = "check", description = "Show that a program is deterministic, or say why it may not be.")
final class CheckCommand implements Runnable {
    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @Mixin
    private JsonOption json = new JsonOption();

    @Override
    public void run() {
        long startNs = System.nanoTime();
        CheckedProgram checked = program.check();
        double seconds = (System.nanoTime() - startNs) / 1e9;
        long edges = checked.objects().stream()
                .mapToLong(object -> object.senders().length)
                .sum();
        json.print(
                String.format(
                        Locale.ROOT,
                        "%s is accepted (objects: %,d, edges: %,d, classes: %,d, checked in %.2f s)",
                        program.name(),
                        checked.objects().size(),
                        edges,
                        checked.classes().size(),
                        seconds),
                new Json()
                        .put("accepted", true)
                        .put("refusals", List.of())
                        .put("objects", checked.objects().size())
                        .put("edges", edges)
                        .put("classes", checked.classes().size())
                        .put("seconds", seconds)
                        .put("warnings", RefusalReport.each(checked.warnings())));
    }
}
