package idem.api.data;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Publisher;
import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the function of a broadcast or a report once. That may change what only it captures, such as a list that it sorts. */
final class ErrandRunner implements Errand {
    private final @Nullable Publisher results;
    private final List<Integer> sharedVariables = new ArrayList<>();
    private @Nullable Object code;

    ErrandRunner(@Nullable Publisher results) {
        this.results = results;
    }

    @Override
    public Future<Object> broadcast(Fn.Source<?> source) {
        code = source;
        return Idem.self(Errand.class).compute();
    }

    @Override
    public void report(Fn.Report report) {
        code = report;
        Idem.self(Errand.class).publish();
    }

    @Override
    public void share(int variable) {
        sharedVariables.add(variable);
    }

    /** Copies the value itself, to say which it was if it can't travel. */
    @Override
    public Future<Object> compute() {
        Fn.Source<?> source = (Fn.Source<?>) open();
        Watch watch = watch("the function of a broadcast", source);
        Object value = source.get();
        watch.check();
        try {
            return Future.of(Columns.copy(value));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "a " + value.getClass().getTypeName() + " can't be broadcast: " + e.getMessage()
                            + "; broadcast numbers, strings, or records, arrays and collections of them, and make the rest in the function");
        }
    }

    @Override
    public void publish() {
        Fn.Report report = (Fn.Report) open();
        Watch watch = watch("the function of a publish", report);
        report.publishTo(Objects.requireNonNull(results));
        watch.check();
    }

    private Object open() {
        Object function = Objects.requireNonNull(code);
        code = null;
        return Closure.of(function).open();
    }

    private Watch watch(String name, Object function) {
        List<Watch.Function> shared = new ArrayList<>();
        for (int variable : sharedVariables) {
            shared.add(
                    new Watch.Function(name, Objects.requireNonNull(Columns.components((Record) function)[variable])));
        }
        return Watch.ofCaptures(shared);
    }
}
