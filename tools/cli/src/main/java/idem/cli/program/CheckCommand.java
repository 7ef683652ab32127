package idem.cli.program;

import idem.cli.command.JsonOption;
import idem.cli.report.Json;
import idem.cli.report.RefusalReport;
import idem.verifier.classes.Site;
import idem.verifier.program.CheckedProgram;
import idem.verifier.rewrite.NumericRewrite;
import idem.verifier.suspension.LoopReport;
import idem.verifier.suspension.Suspendable;
import idem.verifier.vectorizer.LoopVerdict.Scalar;
import idem.verifier.vectorizer.LoopVerdict.Vectorized;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem check}. */
@Command(name = "check", description = "Show that a program is deterministic, or say why it may not be.")
public final class CheckCommand implements Runnable {
    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @Mixin
    private JsonOption json = new JsonOption();

    @Option(names = "--loops", description = "Say which loops nodes can run in vectors, and why not the others.")
    private boolean listsLoops;

    @Override
    public void run() {
        long startNs = System.nanoTime();
        CheckedProgram checked = program.check();
        double seconds = (System.nanoTime() - startNs) / 1e9;
        long edges = checked.objects().stream()
                .mapToLong(object -> object.senders().length)
                .sum();
        List<LoopReport> loops = listsLoops ? Suspendable.loops(checked.classes()) : List.of();
        if (listsLoops) {
            json.add("loops", loops.stream().map(CheckCommand::toJson).toList(), "loops: " + loops.size());
        }
        Map<NumericRewrite, List<Site>> rewrites =
                NumericRewrite.in(checked.originals().classFiles(), checked.classes());
        json.print(
                String.format(
                                Locale.ROOT,
                                "%s is accepted (objects: %,d, edges: %,d, classes: %,d, checked in %.2f s)",
                                program.name(),
                                checked.objects().size(),
                                edges,
                                checked.classes().size(),
                                seconds)
                        + rewrites.entrySet().stream().map(CheckCommand::toLine).collect(Collectors.joining())
                        + loops.stream().map(CheckCommand::toLine).collect(Collectors.joining()),
                new Json()
                        .put("accepted", true)
                        .put("refusals", List.of())
                        .put("objects", checked.objects().size())
                        .put("edges", edges)
                        .put("classes", checked.classes().size())
                        .put("seconds", seconds)
                        .put(
                                "rewrites",
                                rewrites.entrySet().stream()
                                        .map(CheckCommand::toJson)
                                        .toList())
                        .put("warnings", RefusalReport.each(checked.warnings())));
    }

    private static String toLine(Map.Entry<NumericRewrite, List<Site>> rewrite) {
        List<Site> sites = rewrite.getValue();
        return "\n  unlike in plain Java, " + rewrite.getKey().effect() + ": in " + sites.getFirst()
                + (sites.size() == 1 ? "" : ", and " + (sites.size() - 1) + " more");
    }

    private static Json toJson(Map.Entry<NumericRewrite, List<Site>> rewrite) {
        return new Json()
                .put("code", rewrite.getKey().name().toLowerCase(Locale.ROOT).replace('_', '-'))
                .put("effect", rewrite.getKey().effect())
                .put("places", rewrite.getValue().stream().map(Site::toString).toList());
    }

    private static String toLine(LoopReport loop) {
        String verdict = switch (loop.verdict()) {
            case Scalar scalar -> "scalar, because " + scalar.reason();
            case Vectorized vectorized ->
                "vectorized, to save an estimated " + vectorized.savedPercent() + "% of its time";
        };
        return "\n  " + loop.method() + " (" + loop.location() + "): " + verdict;
    }

    private static Json toJson(LoopReport loop) {
        String reason = loop.verdict() instanceof Scalar scalar ? scalar.reason() : null;
        return new Json()
                .put("method", loop.method())
                .put("location", loop.location())
                .put("vectorized", reason == null)
                .put("reason", reason);
    }
}
