import idem.api.InputFile;
import idem.api.Table;
import java.lang.management.ManagementFactory;

/** Sums a column, from a file that is in memory as DuckDB's is in the page cache. Only "rate" has nulls. */
void main(String[] arguments) throws IOException {
    InputFile file = InputFile.of(arguments[0], Files.readAllBytes(Path.of(arguments[0])));
    String column = arguments[1];
    boolean hasNulls = column.equals("rate");
    time("by row", () -> byRow(Table.open(file), column, hasNulls));
    time("by column", () -> Table.splits(file, 1 << 18, column).stream()
            .mapToDouble(split -> sum(Table.open(split).numbers(column, 0)))
            .sum());
}

/** Prints the thread's time in the first round, and then in five more, sorted. */
void time(String how, DoubleSupplier summing) {
    long[] millis = new long[6];
    double sum = 0;
    for (int round = 0; round < millis.length; round++) {
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        sum = summing.getAsDouble();
        millis[round] = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1_000_000;
    }
    Arrays.sort(millis, 1, millis.length);
    IO.println("    " + how + " " + Arrays.toString(millis) + ", sum " + sum);
}

double byRow(Table rows, String column, boolean hasNulls) {
    double sum = 0;
    while (rows.next()) {
        if (!hasNulls || !rows.isEmpty(column)) {
            sum += rows.number(column);
        }
    }
    return sum;
}

double sum(double[] values) {
    double sum = 0;
    for (double value : values) {
        sum += value;
    }
    return sum;
}
