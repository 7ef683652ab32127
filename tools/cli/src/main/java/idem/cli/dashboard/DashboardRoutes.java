package idem.cli.dashboard;

import idem.cli.command.FileTrouble;
import idem.cli.connection.RunOption;
import idem.cli.connection.SubmissionLog;
import idem.cli.report.Ending;
import idem.cli.report.Json;
import idem.cli.report.NodeNames;
import idem.cli.report.ResultsOverTime;
import idem.cli.report.ResultsReport;
import idem.cli.report.RunReport;
import idem.cli.report.StatusReport;
import idem.cli.runs.LogTail;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.client.Inspection;
import idem.cluster.ledger.StoredBlobs;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the dashboard serves at each path. The page is given the same JSON that {@code idem status} prints. */
public final class DashboardRoutes implements Function<String, Response> {
    private static final Pattern OF_A_RUN = Pattern.compile("/runs/([\\w-]{1,36})(?:/results/(.+)|(/log))?");
    private static final int NEWEST_RESULTS = 200;
    private static final int MOST_LOGS_FOLLOWED = 8;

    private final ClusterClient client;
    private final Lookout lookout;
    private final Path clusterFolder;
    private final Map<String, Json> endings = new ConcurrentHashMap<>();
    private final SequencedMap<String, LogTail> logs = new LinkedHashMap<>();

    public DashboardRoutes(ClusterClient client, Lookout lookout, Path clusterFolder) {
        client.leaveDoubtsToCaller();
        this.client = client;
        this.lookout = lookout;
        this.clusterFolder = clusterFolder;
    }

    @Override
    public Response apply(String path) {
        return switch (path) {
            case "/" -> Response.asset("index.html", "text/html");
            case "/page.css" -> Response.asset("page.css", "text/css");
            case "/icon.svg" -> Response.asset("icon.svg", "image/svg+xml");
            case "/page.js", "/charts.js", "/elements.js", "/log.js", "/runs.js", "/server.js" ->
                Response.asset(path.substring(1), "text/javascript");
            case "/metrics" -> metrics(lookout.sight());
            case "/status" -> json(status(lookout.sight()));
            default -> ofARun(path);
        };
    }

    private Response ofARun(String path) {
        Matcher parts = OF_A_RUN.matcher(path);
        if (!parts.matches()) {
            return Response.notFound("such page");
        }
        SubmissionLog submitted = submissions();
        ClusterStatus cluster = client.status();
        RunOption name = RunOption.naming(parts.group(1));
        Optional<String> misleading = name.doubt(submitted, cluster);
        RunStatus run = name.latestMatch(cluster).orElse(null);
        if (misleading.isPresent() || run == null) {
            return misleading.map(Response::doubtful).orElseGet(() -> Response.notFound("run " + parts.group(1)));
        }
        if (parts.group(3) != null) {
            return json(logOf(run).read(cluster.liveProcesses(), run.phase() != Phase.RUNNING));
        }
        Optional<String> lacking = cluster.doubtAboutResults(run);
        if (parts.group(2) != null) {
            return download(run, parts.group(2))
                    .or(() -> lacking.map(Response::doubtful))
                    .orElseGet(() -> Response.notFound("such result"));
        }
        Optional<String> namesake = RunOption.naming(Long.toString(run.id())).doubt(submitted, cluster);
        Response details = json(details(run, cluster)
                .put("number_in_doubt", namesake.isPresent())
                .put("error", lacking.orElse("")));
        return lacking.isPresent() ? details.inDoubt() : details;
    }

    private synchronized LogTail logOf(RunStatus run) {
        LogTail log = logs.computeIfAbsent(run.identity(), identity -> new LogTail(client.logOf(identity, "")));
        if (logs.size() > MOST_LOGS_FOLLOWED) {
            logs.pollFirstEntry();
        }
        return log;
    }

    private Json details(RunStatus run, ClusterStatus cluster) {
        List<SavedResult> newest =
                resultsOf(run, client.watch(run.id(), Math.max(0, run.results() - NEWEST_RESULTS), Duration.ZERO));
        Json ending = endings.computeIfAbsent(
                run.identity(),
                _ -> Optional.ofNullable(run.outcome())
                        .flatMap(client::fetchUnlessGone)
                        .map(bytes -> new Ending(StoredBlobs.outcome(bytes)).json())
                        .orElse(null));
        return new Json()
                .put(
                        "timeline",
                        lookout.timeline(run.id()).stream()
                                .map(DashboardRoutes::point)
                                .toList())
                .put(
                        "results",
                        newest.stream()
                                .map(result -> ResultsReport.describe(result)
                                        .put(
                                                "state",
                                                run.unconfirmed().contains(result.name())
                                                        ? ResultsReport.UNCONFIRMED
                                                        : "saved"))
                                .toList())
                .put(
                        "saving",
                        new ResultsOverTime(run.results(), client.trace(run.id()), new NodeNames(cluster)).json())
                .put("ending", ending);
    }

    private Optional<Response> download(RunStatus run, String name) {
        return resultsOf(run, client.listing(run.id())).stream()
                .filter(result -> result.name().equals(name))
                .findAny()
                .map(result -> Response.download(
                        result.size(),
                        result.isPacked() ? client.fetch(result) : client.fetch(result.firstChunk()),
                        () -> result.laterChunks().stream().map(client::fetch).iterator()));
    }

    private static List<SavedResult> resultsOf(RunStatus run, Reply.Watched answer) {
        if (!answer.status().identity().equals(run.identity())) {
            throw new ClusterException("the number " + run.id() + " has just gone to another run; try again");
        }
        return answer.results();
    }

    private Response metrics(Lookout.Sight sight) {
        return Metrics.of(sight, !warnings(sight).isEmpty());
    }

    private Json status(Lookout.Sight sight) {
        Inspection inspection = sight.inspection();
        return new StatusReport(inspection, inspection.status().runs(), Map.of())
                .json()
                .put("at_ms", sight.atMs())
                .put("error", sight.error())
                .put("warnings", warnings(sight));
    }

    private List<String> warnings(Lookout.Sight sight) {
        if (!sight.error().isEmpty()) {
            return List.of();
        }
        SubmissionLog submitted = submissions();
        ClusterStatus seen = sight.inspection().status();
        // A run that the sight lacks may only have been submitted since.
        return submitted.warnings(submitted.forgottenBy(seen).isEmpty() ? seen : client.status());
    }

    private SubmissionLog submissions() {
        try {
            return new SubmissionLog(clusterFolder);
        } catch (IOException e) {
            throw new ClusterException("can't read the cluster's file `submitted`: " + FileTrouble.reason(e));
        }
    }

    private static Json point(Timeline.Point point) {
        return new Json()
                .put("at_ms", point.atMs())
                .put("requests", point.requests())
                .put("recoveries", point.recoveries())
                .put("busy_cores", RunReport.json(point.effort()));
    }

    private static Response json(Json json) {
        return Response.ok("application/json", json.toString());
    }
}
