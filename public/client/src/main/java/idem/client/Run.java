package idem.client;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A run that the cluster has accepted. It can be used until its {@link IdemClient} is closed. */
public final class Run {
    private final IdemClient client;
    private final long number;
    private final String identity;

    Run(IdemClient client, JsonObject answer) {
        this.client = client;
        this.number = answer.get("run").getAsLong();
        this.identity = Answers.text(answer, "identity");
    }

    /** Returns the number by which the commands list it. A recovery of the cluster may change that. */
    public long number() {
        return number;
    }

    /** Returns the name that is this run's for good, which is the one to keep for {@link IdemClient#run}. */
    public String identity() {
        return identity;
    }

    /** Waits through any outage for the run's end, and throws unless it succeeded. It fetches no result. */
    public Outcome await() throws InterruptedException {
        return await(null, null);
    }

    /** Does the same, fetches the results into a folder, and writes the manifest beside that. */
    public Outcome await(Path out) throws InterruptedException {
        return await(out, null);
    }

    /**
     * Does the same, for a limited time.
     *
     * @param out a folder that is new, empty, or has some of this run's results; or null, to fetch none
     * @param timeout is rounded up to seconds, after which this throws with {@link IdemException.Kind#NOT_OVER}; or null
     */
    public Outcome await(@Nullable Path out, @Nullable Duration timeout) throws InterruptedException {
        List<String> arguments = new ArrayList<>(List.of(identity));
        if (out != null) {
            arguments.add("--out=" + Places.absolute(out));
        }
        if (timeout != null) {
            long seconds = Math.min(timeout.toSeconds(), Integer.MAX_VALUE - 1) + (timeout.toNanosPart() > 0 ? 1 : 0);
            arguments.add("--timeout=" + seconds);
        }
        JsonObject answer = client.answer("wait", arguments);
        return new Outcome(
                Answers.text(answer, "receipt"),
                out == null
                        ? Map.of()
                        : files(
                                out,
                                answer.getAsJsonArray("files").asList().stream().map(JsonElement::getAsString)),
                answer.getAsJsonArray("warnings").asList().stream()
                        .map(JsonElement::getAsString)
                        .toList());
    }

    /**
     * Fetches the results that are saved so far, and returns their paths by name. If the run failed or was cancelled, it
     * fetches them and then throws, since they may not be all.
     */
    public Map<String, Path> fetch(Path out) throws InterruptedException {
        JsonObject listing = client.answer("results", List.of(identity, "--out=" + Places.absolute(out)));
        return files(out, Answers.objects(listing, "results").stream().map(result -> Answers.text(result, "name")));
    }

    /** Says where the run stands now. */
    public RunStatus status() throws InterruptedException {
        return RunStatus.of(client.listed("--run=" + identity).get(0));
    }

    /** Returns all that the run has logged so far. */
    public List<LogLine> logs() throws InterruptedException {
        return logs("");
    }

    /** Returns what one object has logged so far, with its children and its tasks. */
    public List<LogLine> logs(String object) throws InterruptedException {
        List<JsonObject> lines = client.call("logs", List.of("--", identity, object));
        return lines.subList(0, lines.size() - 1).stream().map(LogLine::of).toList();
    }

    /** Stops the run, unless it is over, and says where it then stands. The results that it has saved stay. */
    public RunStatus cancel() throws InterruptedException {
        return RunStatus.of(client.answer("cancel", List.of(identity)));
    }

    /** Deletes the run and its results from the cluster, for good. It throws if the run is held, or is not over. */
    public void delete() throws InterruptedException {
        client.answer("delete", List.of(identity));
    }

    /** Keeps the run from being deleted, on request or by the retention rule. */
    public void hold(String reason) throws InterruptedException {
        client.answer("hold", List.of(identity, "--reason=" + reason));
    }

    /** Lifts a {@link #hold}. */
    public void release() throws InterruptedException {
        client.answer("hold", List.of(identity, "--release"));
    }

    @Override
    public String toString() {
        return "run " + number + " (" + identity + ")";
    }

    private static Map<String, Path> files(Path out, Stream<String> names) {
        Map<String, Path> files = new LinkedHashMap<>();
        Path folder = Places.absolute(out);
        names.forEachOrdered(name -> files.put(name, folder.resolve(name)));
        return Collections.unmodifiableMap(files);
    }
}
