package idem.api.data;

import idem.api.Split;
import idem.api.Table;
import idem.api.Wiring;
import idem.api.spi.RecordTables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Where datasets come from. It is used in a program's wiring, and wires the objects that do the work.
 *
 * {@snippet :
 * Pipeline.of(wiring)
 *         .read("claims.parquet", Claim.class)
 *         .reduceByKey(Claim::region, Claim::loss, Double::sum)
 *         .map(region -> new Total(region.key(), region.value()))
 *         .sortBy(Total::region)
 *         .write("totals.csv", Total.class);
 * }
 */
public final class Pipeline {
    private static final int DEFAULT_WORKERS = 32;
    private static final long DEFAULT_MEMORY_BYTES = 512 << 20;

    /** A block of CSV scans up to this much to find its first row. */
    private static final int SPLIT_BYTES = 1 << 18;

    final Wiring wiring;
    final int workers;
    final long memoryBytes;
    final Errands errands;

    private Pipeline(Wiring wiring, int workers, long memoryBytes, Errands errands) {
        this.wiring = wiring;
        this.errands = errands;
        this.workers = workers;
        this.memoryBytes = memoryBytes;
    }

    /** {@return a pipeline with 32 workers and 512 MiB of memory} */
    public static Pipeline of(Wiring wiring) {
        return new Pipeline(wiring, DEFAULT_WORKERS, DEFAULT_MEMORY_BYTES, Errands.of(wiring));
    }

    /** {@return a pipeline that shares each stage out among up to so many objects} That changes no result. */
    public Pipeline withWorkers(int count) {
        if (count < 1) {
            throw new IllegalArgumentException("a pipeline needs at least 1 worker, not " + count);
        }
        return new Pipeline(wiring, count, memoryBytes, errands);
    }

    /**
     * {@return a pipeline in which each grouping, join or sort holds about so many bytes at once, on all nodes together} One that is
     * larger takes several passes over its input. That changes no result.
     */
    public Pipeline withMemory(long bytes) {
        if (bytes < 1) {
            throw new IllegalArgumentException("a pipeline needs at least 1 byte of memory, not " + bytes);
        }
        return new Pipeline(wiring, workers, bytes, errands);
    }

    /**
     * {@return the rows of a Parquet or CSV table, as records whose components are named after its columns}
     *
     * @param name of a file, of a folder, or a pattern, as for {@link Table#files}
     * @throws idem.api.InvalidInputException if there is no such file, or one lacks a column
     */
    public <T extends Record> Dataset<T> read(String name, Class<T> type) {
        String[] columns = RecordTables.names(type);
        List<Split> splits = new ArrayList<>();
        long rows = 0;
        for (String file : Table.files(wiring.input(), name)) {
            for (Split split : Table.splits(wiring.input().file(file), SPLIT_BYTES, columns)) {
                splits.add(split);
                rows += split.rows();
            }
        }
        List<Source> blocks = Source.Tabled.blocks(type, splits, rows, Source.rowsInABlock(rows, columns.length));
        return new Dataset<>(this, Stage.first(Head.TABLE, blocks, rows));
    }

    /** {@return a dataset of some values that the wiring has, in their order} */
    public <T> Dataset<T> from(Collection<? extends T> elements) {
        List<Object> all = new ArrayList<>(elements);
        int each = Source.rowsInABlock(all.size(), 1);
        List<Source> blocks = new ArrayList<>();
        for (int from = 0; from < all.size(); from += each) {
            blocks.add(new Source.Listed(
                    new ArrayList<>(all.subList(from, Math.min(all.size(), from + each))), new long[0]));
        }
        return new Dataset<>(this, Stage.first(Head.LIST, blocks, all.size()));
    }

    /** {@return the numbers from {@code from} up to, but not including, {@code to}} */
    public Dataset<Long> range(long from, long to) {
        long count = to <= from ? 0 : Math.subtractExact(to, from);
        int each = Source.rowsInABlock(count, 1);
        List<Source> blocks = new ArrayList<>();
        for (long done = 0; done < count; done += each) {
            blocks.add(new Source.Counted(from + done, (int) Math.min(each, count - done)));
        }
        return new Dataset<>(this, Stage.first(Head.LIST, blocks, count));
    }

    /** {@return a value that is computed once, on the cluster, for any function to capture} */
    @SuppressWarnings("unchecked") // The future is filled with what the source returns.
    public <T> Deferred<T> broadcast(Fn.Source<T> source) {
        return (Deferred<T>) errands.broadcast(source);
    }

    /** Has {@code report} publish results under the {@linkplain Wiring#publisher patterns}, once all that it captures is there. */
    public void publish(Fn.Report report, String... patterns) {
        errands.report(report, patterns);
    }

    /** Idem numbers identity hashes from 1 in each wiring, so names differ even among several pipelines. */
    static String uniqueName(String kind) {
        final class Counted {}
        return kind + "#" + new Counted().hashCode();
    }
}
