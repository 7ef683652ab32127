package idem.cli.report;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Columns of text for a terminal. A heading that starts with {@code >} aligns its column to the right. */
public final class Table {
    private static final int WIDEST_CELL = 160;
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private final List<String> headings;
    private final List<List<String>> rows = new ArrayList<>();

    public Table(String... headings) {
        this.headings = List.of(headings);
    }

    /** Makes a program's text safe to print: its names and messages could otherwise hold a terminal's commands. */
    public static String printable(String text) {
        return UNPRINTABLE.matcher(text).replaceAll("?");
    }

    public static String text(List<String> lines) {
        return lines.stream().map(Table::printable).collect(Collectors.joining(System.lineSeparator()));
    }

    public void add(String... cells) {
        rows.add(Stream.of(cells)
                .map(cell -> cell.length() > WIDEST_CELL ? cell.substring(0, WIDEST_CELL - 3) + "..." : cell)
                .toList());
    }

    /** Returns a blank line, the headings and the first {@code most} rows; or nothing, if there are no rows. */
    public List<String> lines(int most) {
        if (rows.isEmpty()) {
            return List.of();
        }
        List<List<String>> shown = new ArrayList<>(rows.subList(0, Math.min(most, rows.size())));
        shown.addFirst(headings.stream().map(text -> text.replace(">", "")).toList());
        List<String> lines = new ArrayList<>(List.of(""));
        int[] widths = new int[headings.size()];
        for (List<String> row : shown) {
            for (int column = 0; column < row.size(); column++) {
                widths[column] = Math.max(widths[column], row.get(column).length());
            }
        }
        shown.forEach(row -> lines.add(align(row, widths)));
        if (rows.size() > most) {
            lines.add("  and " + Units.count(rows.size() - most) + " more, which --json lists");
        }
        return lines;
    }

    private String align(List<String> row, int[] widths) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < row.size(); column++) {
            String cell = row.get(column);
            String padding = " ".repeat(widths[column] - cell.length());
            line.append("  ").append(headings.get(column).startsWith(">") ? padding + cell : cell + padding);
        }
        return line.toString().stripTrailing();
    }
}
