package idem.testkit.simulation;

import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.verifier.outcome.Outcome;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks P1: each result as it is saved, and the rest of the answer at the end. */
public record SameAnswer(Subject subject) implements Checker {
    @Override
    public void committed(RunState before, @Nullable RunCommand command, RunState after, Consumer<String> breach) {
        for (SavedResult result : after.results().stream()
                .skip(before.results().size())
                .filter(saved -> !subject.isTape(saved.name()))
                .toList()) {
            byte[] expected = subject.results().get(result.name());
            if (expected == null || !Storage.sha256(expected).equals(result.sha256())) {
                breach.accept("the saved result " + result.name() + " is not the reference's");
            }
        }
    }

    @Override
    public void stopped(RunState last, @Nullable Outcome outcome, Consumer<String> breach) {
        if (outcome == null) {
            return;
        }
        Outcome expected = subject.outcome();
        List<String> names = last.results().stream()
                .map(SavedResult::name)
                .filter(name -> !subject.isTape(name))
                .sorted()
                .toList();
        compare("list of results", names, List.copyOf(subject.results().keySet()), breach);
        compare("receipt", outcome.receipt(), expected.receipt(), breach);
        compare("report", outcome.report(), expected.report(), breach);
        compare("record of what threw", outcome.thrown(), expected.thrown(), breach);
        compare("count of requests", outcome.requestsByMethod(), expected.requestsByMethod(), breach);
    }

    private static void compare(String what, Object actual, Object expected, Consumer<String> breach) {
        if (!actual.equals(expected)) {
            breach.accept("the " + what + " is " + actual + ", but the reference's is " + expected);
        }
    }
}
