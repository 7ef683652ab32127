package idem.engine.run;

import idem.verifier.outcome.Children;
import idem.verifier.outcome.Failure;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.Wait;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Gathers the shards' parts of the outcome. Every copy of a shard ends the same, so any copy's part will do. */
final class Ending {
    private final Map<Integer, Report.Ended> parts = new HashMap<>();

    void hear(Report.Ended part) {
        parts.put(part.shard(), part);
    }

    int parts() {
        return parts.size();
    }

    Outcome outcome() {
        Map<Integer, History> histories = new TreeMap<>();
        Children children = Children.NONE;
        Map<String, Long> requests = new HashMap<>();
        List<Failure> failures = new ArrayList<>();
        List<Wait> waits = new ArrayList<>();
        for (Report.Ended ended : parts.values()) {
            Outcome part = ended.part();
            for (int i = 0; i < ended.ids().length; i++) {
                histories.put(ended.ids()[i], part.histories().get(i));
            }
            children = children.plus(part.children());
            part.requestsByMethod().forEach((method, count) -> requests.merge(method, count, Long::sum));
            failures.addAll(part.failures());
            waits.addAll(part.waits());
        }
        return new Outcome(List.copyOf(histories.values()), children, requests, failures, waits);
    }
}
