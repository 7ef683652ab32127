package idem.cluster.speed;

import idem.cluster.speed.SpeedMessage.Report;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A few nodes that nobody doubts, which take the test on request. Their median is what the doubted are measured against. */
final class Panel {
    static final int SIZE = 3;

    /** A panel has this long to answer, and its answer stands for as long. */
    private static final long LIFE_MS = 1_000;

    private final int request;
    private final long calledMs;
    private final Set<Integer> awaited;
    private final List<Timing> answers = new ArrayList<>();

    Panel(int request, List<Integer> nodes, long nowMs) {
        this.request = request;
        calledMs = nowMs;
        awaited = new HashSet<>(nodes);
    }

    void hear(int node, Report report) {
        if (report.request() >= request && awaited.remove(node)) {
            answers.add(report.timing());
        }
    }

    boolean isOver(long nowMs) {
        return nowMs - calledMs > LIFE_MS;
    }

    boolean wasCalledAfter(int earlierRequest) {
        return request > earlierRequest;
    }

    /** Returns null until most have answered. The last is not waited for, since it would only be the slowest. */
    @Nullable
    Timing usual() {
        return answers.size() > awaited.size() ? Timing.ranked(answers, answers.size() / 2) : null;
    }
}
