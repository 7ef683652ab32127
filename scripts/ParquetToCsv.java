import idem.api.InputFile;
import idem.api.Table;

/** Prints a Parquet file whose fields need no quotes as CSV, for scripts/compare-oasis. It needs idem-api on the class path. */
void main(String[] files) throws IOException {
    Table rows = Table.open(InputFile.of(files[0], Files.readAllBytes(Path.of(files[0]))));
    StringBuilder text = new StringBuilder(String.join(",", rows.columns()));
    while (rows.next()) {
        text.append('\n').append(rows.columns().stream().map(rows::text).collect(Collectors.joining(",")));
    }
    IO.println(text);
}
