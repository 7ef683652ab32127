package idem.api.data;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Publisher;
import idem.api.spi.Columns;
import idem.api.spi.Holdings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the function of a broadcast or a report once. That may change what only it captures, such as a list that it sorts. */
final class ErrandRunner implements Errand {
    private record Opened(Object function, Watch watch) {}

    private final @Nullable Publisher results;
    private final BitSet heldElsewhere = new BitSet();
    private @Nullable Object code;
    private SharedParts sharedInValue = SharedParts.none();

    ErrandRunner(@Nullable Publisher results) {
        this.results = results;
    }

    @Override
    public Future<Object> broadcast(Fn.Source<?> source) {
        code = source;
        return Idem.self(Errand.class).compute();
    }

    @Override
    public Future<SharedParts> sharedParts() {
        return Idem.self(Errand.class).sharedOnceComputed();
    }

    @Override
    public Future<SharedParts> sharedOnceComputed() {
        return Future.of(sharedInValue);
    }

    @Override
    public void report(Fn.Report report) {
        code = report;
        Idem.self(Errand.class).publish();
    }

    @Override
    public void share(BitSet parts) {
        heldElsewhere.or(parts);
    }

    /** Copies the value itself, to say which it was if it can't travel. */
    @Override
    public Future<Object> compute() {
        Opened opened = open("the function of a broadcast");
        Object value = ((Fn.Source<?>) opened.function).get();
        opened.watch.check();
        try {
            sharedInValue = new SharedParts(opened.watch.findShared(SharedParts.columnsOf(value)), false);
            return Future.of(Columns.copy(value));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "a " + value.getClass().getTypeName() + " can't be broadcast: " + e.getMessage()
                            + "; broadcast numbers, strings, or records, arrays and collections of them, and make the rest in the function");
        }
    }

    @Override
    public void publish() {
        Opened opened = open("the function of a publish");
        ((Fn.Report) opened.function).publishTo(Objects.requireNonNull(results));
        opened.watch.check();
    }

    private Opened open(String name) {
        Object arrived = Objects.requireNonNull(code);
        code = null;
        List<Object> held = Holdings.numbered(arrived, heldElsewhere);
        List<Object> sharedInDeferreds = new ArrayList<>();
        Object function = Closure.open(arrived, held, sharedInDeferreds);
        List<Watch.Function> captures = new ArrayList<>();
        for (Object part : held) {
            captures.add(new Watch.Function(name, part));
        }
        Watch watch = Watch.ofCaptures(captures);
        watch.addShared(sharedInDeferreds);
        return new Opened(function, watch);
    }
}
