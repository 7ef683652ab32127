package idem.fuzzer;

import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.testkit.simulation.SameAnswer;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Violation;
import idem.testkit.simulation.Violation.Promise;
import idem.verifier.outcome.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Holds a run that no simulator watched to the simulators' check of its answer. */
final class Answers {
    private Answers() {}

    static List<Violation> compare(Subject subject, List<SavedResult> results, Outcome outcome) {
        List<Violation> violations = new ArrayList<>();
        Consumer<String> breach = detail -> violations.add(new Violation(Promise.P1, detail));
        RunState last = RunState.stopped(Phase.FINISHED, results, null, "");
        var checker = new SameAnswer(subject);
        checker.committed(RunState.stopped(Phase.RUNNING, List.of(), null, ""), null, last, breach);
        checker.stopped(last, outcome, breach);
        return violations;
    }
}
