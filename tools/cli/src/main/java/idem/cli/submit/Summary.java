package idem.cli.submit;

import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.command.JsonOption;
import idem.cli.report.Ending;
import idem.cli.report.Json;
import idem.cli.report.Table;
import idem.verifier.outcome.Outcome;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;

/** How a run ended, reported in the same words by the reference and by a cluster. */
public record Summary(String name, Outcome outcome, int results, int recoveries, OptionalDouble seconds) {
    /** Prints any failures and then the summary, and returns the exit code. A run that refused its input before any result throws, as its wiring would have. */
    public int print(PrintWriter err, JsonOption json, String resultsAt) {
        Optional<String> refusal = outcome.failures().stream()
                .flatMap(failure -> failure.invalidInput().stream())
                .findFirst();
        if (results == 0 && refusal.isPresent()) {
            throw CommandException.badUsage(refusal.get());
        }
        outcome.reportWithTraces().stream().map(Table::printable).forEach(err::println);
        outcome.thrown().describe().ifPresent(warning -> Errors.warn(err, warning));
        Ending.unexplainedThrow(outcome).stream().map(Table::printable).forEach(err::println);
        json.print(
                String.format(
                        Locale.ROOT,
                        "%s %s (results in %s: %,d, objects: %,d, requests: %,d%s%s)%nreceipt %s",
                        name,
                        outcome.succeeded() ? "is done" : "failed",
                        resultsAt,
                        results,
                        outcome.objects(),
                        outcome.requests(),
                        recoveries == 0 ? "" : ", recoveries: " + recoveries,
                        seconds.isEmpty() ? "" : String.format(Locale.ROOT, ", %.2f s", seconds.getAsDouble()),
                        outcome.receipt()),
                Ending.withThrown(
                        new Json()
                                .put("succeeded", outcome.succeeded())
                                .put("seconds", seconds.isEmpty() ? null : seconds.getAsDouble())
                                .put("objects", outcome.objects())
                                .put("requests", outcome.requests())
                                .put("requests_by_method", outcome.requestsByMethod())
                                .put("results", results)
                                .put("recoveries", recoveries)
                                .put("receipt", outcome.receipt())
                                .put("report", outcome.report())
                                .put("traces", Ending.traces(outcome)),
                        outcome.thrown()));
        return outcome.succeeded() ? ExitCode.DONE : ExitCode.RUN_FAILED;
    }
}
