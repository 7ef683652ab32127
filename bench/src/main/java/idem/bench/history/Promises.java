package idem.bench.history;

import idem.bench.history.Violation.Promise;
import idem.bench.jobs.Answer;
import idem.engine.run.Phase;
import idem.verifier.outcome.Outcome;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Checks a history against each promise. A history that lacks the evidence for one does not pass. */
public final class Promises {
    private static final int REFUSED_EXIT_CODE = 3;

    private final History history;
    private final Answer answer;
    private final Set<Violation> found = new LinkedHashSet<>();

    private Promises(History history, Answer answer) {
        this.history = history;
        this.answer = answer;
    }

    public static List<Violation> brokenIn(History history, Answer answer) {
        Promises promises = new Promises(history, answer);
        promises.rightBytes();
        promises.found.addAll(SavedStays.brokenIn(history));
        promises.exactlyOnce();
        promises.refusesRaces();
        promises.stopsCleanly();
        promises.finishes();
        return List.copyOf(promises.found);
    }

    private void rightBytes() {
        for (Event.Saved saved : history.all(Event.Saved.class)) {
            if (answer.rulesOut(saved.result().name(), saved.result().sha256())) {
                broke(Promise.RIGHT_BYTES, saved.result().name() + " was saved with the wrong bytes");
            }
        }
        if (outcome().isPresent()) {
            history.all(Event.Delivered.class).forEach(delivered -> compare("the submitter", delivered.files()));
            history.all(Event.Audited.class).forEach(audited -> compare("the last reader", audited.results()));
        }
    }

    private void compare(String reader, Map<String, byte[]> results) {
        answer.difference(results).ifPresent(how -> broke(Promise.RIGHT_BYTES, "for " + reader + ", " + how));
    }

    private void exactlyOnce() {
        List<Long> accepted = history.all(Event.Accepted.class).stream()
                .map(Event.Accepted::run)
                .toList();
        for (Event.Audited audited : history.all(Event.Audited.class)) {
            if (!audited.runs().equals(accepted)) {
                broke(Promise.EXACTLY_ONCE, "runs " + accepted + " were accepted, but there are " + audited.runs());
            }
        }
        outcome().ifPresent(outcome -> {
            long served = answer.countedMethods().stream()
                    .mapToLong(method -> outcome.requestsByMethod().getOrDefault(method, 0L))
                    .sum();
            if (served != answer.requests()) {
                broke(Promise.EXACTLY_ONCE, served + " requests were served, not " + answer.requests());
            }
            if (answer.receipt() != null && !answer.receipt().equals(outcome.receipt())) {
                broke(Promise.EXACTLY_ONCE, "the receipt is " + outcome.receipt() + ", not " + answer.receipt());
            }
        });
    }

    private void refusesRaces() {
        for (Event.OfferedRacy offer : history.all(Event.OfferedRacy.class)) {
            if (offer.exitCode() != REFUSED_EXIT_CODE) {
                broke(Promise.REFUSES_RACES, "submitting a racy program gave exit code " + offer.exitCode());
            }
        }
    }

    private void stopsCleanly() {
        int saved = 0;
        for (History.Entry end : history.entries()) {
            if (end.event() instanceof Event.Saved) {
                saved++;
            } else if (end.event() instanceof Event.Ended ended && ended.phase() != Phase.RUNNING) {
                if (ended.phase() == Phase.FAILED && ended.error().isBlank()) {
                    broke(Promise.STOPS_CLEANLY, "the run failed without saying why");
                }
                staysAsItEnded(end.atNs(), ended.phase(), saved);
            }
        }
    }

    private void staysAsItEnded(long endNs, Phase phase, int saved) {
        for (Event.Listed listed : history.all(Event.Listed.class)) {
            if (listed.askedNs() > endNs
                    && (listed.phase() != phase || listed.results().size() > saved)) {
                broke(
                        Promise.STOPS_CLEANLY,
                        "the run ended " + phase + " with " + saved + " results, and was later " + listed.phase()
                                + " with " + listed.results().size());
            }
        }
    }

    private void finishes() {
        if (outcome().isEmpty()) {
            List<String> ends = history.all(Event.Ended.class).stream()
                    .map(ended -> ended.phase() + " " + ended.error())
                    .toList();
            broke(Promise.FINISHES, "the run did not finish: " + ends);
            return;
        }
        int exitCode = outcome().get().succeeded() ? 0 : 1;
        if (history.all(Event.Delivered.class).stream().noneMatch(delivered -> delivered.exitCode() == exitCode)) {
            broke(Promise.FINISHES, "the run finished, but its submitter did not end with code " + exitCode);
        }
    }

    private Optional<Outcome> outcome() {
        return history.all(Event.Ended.class).stream()
                .flatMap(ended -> Stream.ofNullable(ended.outcome()))
                .findFirst();
    }

    private void broke(Promise promise, String evidence) {
        found.add(new Violation(promise, evidence));
    }
}
