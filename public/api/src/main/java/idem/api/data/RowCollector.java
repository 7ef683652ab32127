package idem.api.data;

import idem.api.Future;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.spi.Aliases;
import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes the last stage's rows, and writes them as they come or makes one value of them. */
final class RowCollector implements Collector, Selective {
    private final Feed feed;
    private final @Nullable RowWriter table;
    private Pile pile = new Pile(null);
    private SharedParts shared = SharedParts.none();

    RowCollector(Feed feed, @Nullable RowWriter table) {
        this.feed = feed;
        this.table = table;
    }

    @Override
    public @Nullable Sender nextSender() {
        return null;
    }

    @Override
    @SuppressWarnings("unchecked") // See Collector.
    public Future<Object> collect(@Nullable Object reducer, Fn<?, ?> finish) {
        pile = new Pile(reducer == null ? null : Closure.of(reducer));
        feed.serve(0, feed.blocks);
        Rows rows = pile.all();
        var copies = new SharedCopies(reducer == null ? List.of() : rows.shared());
        List<Object> elements = new ArrayList<>(Arrays.asList(Columns.values(rows.values())));
        if (Container.areIn(rows)) {
            var container = (Container) elements.getFirst();
            elements.set(0, container.content());
            copies = new SharedCopies(container.sharedParts());
        }
        pile = new Pile(null);
        Object value = ((Fn<List<Object>, Object>) Closure.of(finish).open()).apply(elements);
        shared = reducer == null
                ? new SharedParts(rows.marks(), true)
                : new SharedParts(Aliases.find(SharedParts.columnsOf(value), copies.unchanged()), false);
        return Future.of(value);
    }

    @Override
    public Future<SharedParts> sharedParts() {
        return Future.of(shared);
    }

    @Override
    public void write() {
        feed.serve(0, feed.blocks);
        Objects.requireNonNull(table).publish();
    }

    @Override
    public void take(Rows rows, long batchBytes, boolean endsBlock) {
        if (table == null) {
            pile.add(rows);
        } else {
            table.add(rows);
        }
        feed.took(rows, endsBlock);
    }
}
