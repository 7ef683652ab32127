import idem.api.InputFile;
import idem.api.Table;

/** Sums a column five times, from a file that is in memory as DuckDB's is in the page cache. */
void main(String[] arguments) throws IOException {
    InputFile file = InputFile.of(arguments[0], Files.readAllBytes(Path.of(arguments[0])));
    long[] millis = new long[5];
    double sum = 0;
    for (int round = 0; round < millis.length; round++) {
        long startNs = System.nanoTime();
        sum = sum(Table.open(file), arguments[1], arguments[1].equals("rate"));
        millis[round] = (System.nanoTime() - startNs) / 1_000_000;
    }
    IO.println("    Idem " + Arrays.toString(millis) + " in that order, sum " + sum);
}

double sum(Table rows, String column, boolean hasNulls) {
    double sum = 0;
    while (rows.next()) {
        if (!hasNulls || !rows.isEmpty(column)) {
            sum += rows.number(column);
        }
    }
    return sum;
}
