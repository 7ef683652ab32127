package idem.cli.submit;

import idem.cli.IdemCommand;
import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.report.ProgressLine;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.twin.Sides;
import idem.engine.run.Phase;
import idem.verifier.JvmSettings;
import idem.verifier.OptimizingCompiler;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Submits a run's twin from another process, without the optimizing compiler. That process checks and wires the program anew. */
final class TwinSubmitter {
    private static final int TRIES = 3;

    private TwinSubmitter() {}

    /** Refuses a cluster on which a twin could never run. */
    static void requireNodes(ClusterStatus cluster) {
        var sides = new Sides(cluster.processes());
        if (cluster.processes().stream()
                .noneMatch(node -> sides.runsTwins(node) && !node.standing().isRetired())) {
            throw CommandException.badUsage(
                    "confirming a run takes nodes for its twin, on machines of their own, and this"
                            + " cluster has none; start some with `idem node --twin` or `idem cluster add --twin`, or give --no-confirm");
        }
    }

    /**
     * Returns once a run that is to be confirmed has its twin. It may be an earlier submission's, with the same key.
     *
     * @param arguments of {@code idem submit}, which name the program, its input and the cluster
     */
    static void submitIfLacking(ClusterClient client, long run, List<String> arguments, PrintWriter err)
            throws IOException, InterruptedException {
        Optional<String> failure = Optional.empty();
        try {
            for (int tries = 0; tries < TRIES; tries++) {
                // This waits for a cluster that is restarting, which the new process would not.
                RunStatus status = client.numbered(run);
                if (status.phase() != Phase.RUNNING || !status.origin().checks().confirm() || hasTwin(status, client)) {
                    return;
                }
                failure = trySubmitting(status, arguments, err);
                if (failure.isEmpty()) {
                    return;
                }
            }
        } catch (ClusterException e) {
            failure = Optional.of(String.valueOf(e.getMessage()));
        }
        throw CommandException.runFailed("the twin of run " + run + " could not be submitted (" + failure.orElseThrow()
                + "), so the run saves nothing; " + remedy(run));
    }

    static String remedy(long run) {
        return "repeat the submission with --twin-of " + run + ", or cancel it";
    }

    /** Says why it failed, if it did. */
    private static Optional<String> trySubmitting(RunStatus run, List<String> arguments, PrintWriter err)
            throws IOException, InterruptedException {
        Process process = start(run.identity(), arguments);
        try (var _ = new ProgressLine(err, () -> "wiring the twin of run " + run.id())) {
            String said = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
            return process.waitFor() == ExitCode.DONE
                    ? Optional.empty()
                    : Optional.of(
                            said.strip().lines().reduce((_, last) -> last).orElse("exit code " + process.exitValue()));
        } finally {
            process.destroy();
        }
    }

    private static boolean hasTwin(RunStatus run, ClusterClient client) {
        return client.status().runs().stream()
                .anyMatch(other -> other.origin().checks().twinOf().equals(run.identity()));
    }

    private static Process start(String identity, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmSettings.forAnotherProcess());
        Collections.addAll(
                command,
                OptimizingCompiler.OPTION_WITHOUT,
                "-Xss8m",
                "-Xmx" + (Runtime.getRuntime().maxMemory() >> 20) + "m");
        Collections.addAll(command, "-cp", System.getProperty("java.class.path"), IdemCommand.class.getName());
        Collections.addAll(command, "submit", "--twin-of=" + identity);
        command.addAll(arguments);
        return new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }
}
