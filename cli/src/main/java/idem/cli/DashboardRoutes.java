package idem.cli;

import idem.cli.dashboard.Lookout;
import idem.cli.dashboard.Metrics;
import idem.cli.dashboard.Response;
import idem.cli.dashboard.Timeline;
import idem.cli.report.Ending;
import idem.cli.report.Json;
import idem.cli.report.ResultsReport;
import idem.cli.report.RunReport;
import idem.cli.report.StatusReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.Inspection;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.SavedResult;
import idem.engine.run.StoredOutcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the dashboard serves at each path. The page is given the same JSON that {@code idem status} prints. */
final class DashboardRoutes implements Function<String, Response> {
    private static final Pattern OF_A_RUN = Pattern.compile("/runs/(\\d{1,18})(?:/results/(.+))?");
    private static final int NEWEST_RESULTS = 200;

    private final ClusterClient client;
    private final Lookout lookout;
    private final Map<String, Json> endings = new ConcurrentHashMap<>();

    DashboardRoutes(ClusterClient client, Lookout lookout) {
        this.client = client;
        this.lookout = lookout;
    }

    @Override
    public Response apply(String path) {
        return switch (path) {
            case "/" -> Response.asset("index.html", "text/html");
            case "/page.css" -> Response.asset("page.css", "text/css");
            case "/icon.svg" -> Response.asset("icon.svg", "image/svg+xml");
            case "/page.js", "/charts.js", "/elements.js" -> Response.asset(path.substring(1), "text/javascript");
            case "/metrics" -> Metrics.of(lookout.sight());
            case "/status" -> json(status(lookout.sight()));
            default -> ofARun(path);
        };
    }

    private Response ofARun(String path) {
        Matcher parts = OF_A_RUN.matcher(path);
        if (!parts.matches()) {
            return Response.notFound("such page");
        }
        long id = Long.parseLong(parts.group(1));
        String result = parts.group(2);
        return lookout.sight().inspection().status().runs().stream()
                .filter(run -> run.id() == id)
                .findAny()
                .map(run -> result == null ? json(details(run)) : download(id, result))
                .orElseGet(() -> Response.notFound("run " + id));
    }

    private Json details(RunStatus run) {
        List<SavedResult> newest = client.watch(run.id(), Math.max(0, run.results() - NEWEST_RESULTS), Duration.ZERO)
                .results();
        Json ending = endings.computeIfAbsent(
                run.identity(),
                _ -> Optional.ofNullable(run.outcome())
                        .flatMap(client::fetchUnlessGone)
                        .map(bytes -> new Ending(StoredOutcome.decode(bytes)).json())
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
                .put("ending", ending);
    }

    private Response download(long run, String name) {
        return client.results(run).stream()
                .filter(result -> result.name().equals(name))
                .findAny()
                .map(result -> Response.download(client.fetch(result.blob())))
                .orElseGet(() -> Response.notFound("such result"));
    }

    private static Json status(Lookout.Sight sight) {
        Inspection inspection = sight.inspection();
        return new StatusReport(inspection, inspection.status().runs(), Map.of())
                .json()
                .put("at_ms", sight.atMs())
                .put("error", sight.error());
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
