package idem.api.data;

import idem.api.Wiring;
import idem.api.spi.Columns;
import idem.api.spi.Holdings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Wires a pipeline's broadcasts and reports. Only the wiring can see which of them capture the same array or {@link Deferred}. */
final class Errands {
    /** The number of all holders that change nothing, or whose changes are caught anyway. */
    private static final int ACTIONS = -1;

    private static final class Variable {
        final Errand errand;
        final int number;
        boolean isShared;

        Variable(Errand errand, int number) {
            this.errand = errand;
            this.number = number;
        }
    }

    private final Wiring wiring;
    private final Object holdings = Holdings.none();
    private final List<Variable> variables = new ArrayList<>();

    Errands(Wiring wiring) {
        this.wiring = wiring;
    }

    Deferred<Object> broadcast(Fn.Source<?> source) {
        Errand errand = wiring.create(Pipeline.uniqueName("broadcast"), Errand.class, new ErrandRunner(null));
        var value = new Closure.Awaited<>(errand.broadcast(source), errand.sharedParts());
        noteCaptures(errand, source);
        return value;
    }

    void report(Fn.Report report, String[] patterns) {
        var runner = new ErrandRunner(wiring.publisher(patterns));
        Errand errand = wiring.create(Pipeline.uniqueName("publish"), Errand.class, runner);
        errand.report(report);
        noteCaptures(errand, report);
    }

    /** Notes the functions or the elements of an action. */
    void noteHeld(Object value) {
        note(ACTIONS, value);
    }

    private void noteCaptures(Errand errand, Object function) {
        @Nullable Object[] captured = function instanceof Record record ? Columns.components(record) : new Object[0];
        for (int number = 0; number < captured.length; number++) {
            variables.add(new Variable(errand, number));
            note(variables.size() - 1, captured[number]);
        }
    }

    private void note(int holder, @Nullable Object value) {
        for (int other : Holdings.add(holdings, holder, value)) {
            share(holder);
            share(other);
        }
    }

    private void share(int holder) {
        if (holder != ACTIONS && !variables.get(holder).isShared) {
            Variable variable = variables.get(holder);
            variable.isShared = true;
            variable.errand.share(variable.number);
        }
    }
}
