package idem.client;

import com.google.gson.JsonObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Runs commands on one cluster. Threads may share it.
 *
 * <pre>{@code
 * try (IdemClient idem = new IdemClient(Path.of("idem-cluster"))) {
 *     Run run = idem.submit(Submission.ofJar(Path.of("model.jar")).set("seed", "7").key("nightly-42"));
 *     Path totals = run.await(Path.of("results")).files().get("totals.csv");
 * }
 * }</pre>
 *
 * <p>Every call blocks, and throws an {@link IdemException} if its command fails. Interrupting a call ends its
 * subprocess, and no run. The first call starts a JVM, which later ones share, so keep a client for as long as it is needed.
 */
public final class IdemClient implements AutoCloseable {
    private final Path cluster;
    private final ProcessPool processes;

    /** Uses the {@code idem} on {@code PATH} for the cluster with this folder, and prints warnings to {@code System.err}. */
    public IdemClient(Path cluster) {
        this(cluster, "idem", warning -> System.err.println(warning));
    }

    /**
     * Uses a given installation. Nothing is started until the first call.
     *
     * @param cluster the cluster's folder
     * @param command the path of {@code idem}, or a name to find on {@code PATH}
     * @param onWarning is given each warning, such as that of an outage during a wait, on the calling thread
     */
    public IdemClient(Path cluster, String command, Consumer<String> onWarning) {
        this.cluster = cluster;
        this.processes = new ProcessPool(command, onWarning);
    }

    /** Checks a program, and returns its run once the cluster has accepted it. */
    public Run submit(Submission submission) throws InterruptedException {
        return new Run(this, answer("submit", submission.arguments()));
    }

    /** Finds an earlier run by its number or its identity. */
    public Run run(String run) throws InterruptedException {
        return new Run(this, listed("--run=" + run).get(0));
    }

    /** Finds the run that was submitted with this key. */
    public Optional<Run> runWithKey(String key) throws InterruptedException {
        return listed("--key=" + key).stream().findFirst().map(run -> new Run(this, run));
    }

    /** Lists the cluster's runs, the latest last. */
    public List<RunStatus> runs() throws InterruptedException {
        return listed().stream().map(RunStatus::of).toList();
    }

    /** Ends the subprocesses, and no run. A call that another thread is in fails. They also end with this JVM. */
    @Override
    public void close() {
        processes.close();
    }

    List<JsonObject> listed(String... filters) throws InterruptedException {
        return Answers.objects(answer("runs", List.of(filters)), "runs");
    }

    JsonObject answer(String command, List<String> arguments) throws InterruptedException {
        List<JsonObject> lines = call(command, arguments);
        return lines.get(lines.size() - 1);
    }

    List<JsonObject> call(String command, List<String> arguments) throws InterruptedException {
        List<String> line = new ArrayList<>(List.of(command, "--json", "--cluster=" + Places.absolute(cluster)));
        line.addAll(arguments);
        return processes.call(line);
    }
}
