package idem.cli.dashboard;

import idem.cluster.client.RunInspection;
import idem.engine.insight.CoreUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A run's progress since the dashboard first saw it. When it is full it keeps every other point, and so never grows. */
public final class Timeline {
    private static final int MOST_POINTS = 600;

    private List<Point> points = new ArrayList<>();
    private long offered;
    private long stride = 1;

    /** The count of requests is a total, which steps back at a recovery. */
    public record Point(long atMs, long requests, CoreUsage effort, int recoveries) {
        static Point of(long atMs, RunInspection run) {
            return new Point(
                    atMs,
                    run.status().progress().requests(),
                    run.effort(),
                    run.status().recoveries());
        }
    }

    synchronized void add(Point point) {
        if (offered++ % stride == 0) {
            points.add(point);
        }
        if (points.size() > MOST_POINTS) {
            points = new ArrayList<>(IntStream.range(0, points.size())
                    .filter(i -> i % 2 == 0)
                    .mapToObj(points::get)
                    .toList());
            stride *= 2;
        }
    }

    synchronized List<Point> points() {
        return List.copyOf(points);
    }
}
