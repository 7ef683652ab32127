package idem.api;

import idem.api.spi.Spellings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds the rows above a CSV file's header to be a title or notes, since they are passed over. Sorting a file, or joining two,
 * leaves data there. A row is judged by how like it is to the first rows below the header.
 */
final class CsvTitle {
    private static final int SAMPLED_ROWS = 100;

    private enum Cell {
        EMPTY,
        NUMBER,
        DATE,

        /** One word with a digit, as a column of numbers may hold if those are codes. */
        CODE,
        TEXT;

        static Cell of(String text) {
            String cell = text.strip();
            if (NumberStyle.isMissing(cell)) {
                return EMPTY;
            } else if (NumberStyle.plain(cell, NumberStyle.POINT).isPresent()
                    || NumberStyle.plain(cell, NumberStyle.COMMA).isPresent()) {
                return NUMBER;
            } else if (TextValues.isDate(cell)) {
                return DATE;
            }
            return cell.chars().anyMatch(Character::isDigit) && !cell.contains(" ") ? CODE : TEXT;
        }

        boolean isFigure() {
            return this == NUMBER || this == DATE;
        }
    }

    private final CsvHeader header;
    private final List<String> required;
    private final int width;
    private final List<List<Cell>> below = new ArrayList<>();
    private final List<List<String>> textsBelow = new ArrayList<>();
    private boolean dataMayBeSpaced;

    private CsvTitle(InputFile file, CsvHeader header, List<String> required) {
        this.header = header;
        this.required = required;
        width = header.columns().size();
        try {
            for (CsvScanner rows = header.rowsBelow(file); below.size() < SAMPLED_ROWS && rows.next(); ) {
                if (rows.fields() == width) {
                    CsvHeader row = CsvHeader.of(rows, header.separator());
                    below.add(cellsOf(row));
                    textsBelow.add(row.columns());
                    dataMayBeSpaced |= row.columns().getLast().startsWith(" ");
                }
            }
        } catch (InvalidInputException _) {
            // The broken row is refused when the cursor gets there.
        }
        dataMayBeSpaced |= header.spaced() || below.isEmpty();
    }

    /**
     * Refuses a row above the header that could be data.
     *
     * @param above those rows as each separator divides them, in order for each
     */
    static void check(InputFile file, CsvHeader header, List<String> required, List<CsvHeader> above) {
        if (above.isEmpty()) {
            return;
        }
        var title = new CsvTitle(file, header, required);
        boolean setApart = above.stream().allMatch(row -> row.lastLine() + 1 < header.line());
        for (int at = 0; at < above.size(); at++) {
            CsvHeader row = above.get(at);
            if (!title.isNote(row)
                    && (title.couldBeData(row, setApart)
                            || (at > 0 && title.isOfAnotherTable(above.get(at - 1), row)))) {
                throw new InvalidInputException(
                        file.name(),
                        row.line(),
                        "this could be a row of data, but the header is on line " + header.line()
                                + "; put the header first, or begin a note with \"# \"");
            }
        }
    }

    /** {@return whether a row is a comment, has a label, or is a sentence with commas} */
    private boolean isNote(CsvHeader row) {
        String first = row.columns().getFirst();
        return first.startsWith("# ") || first.strip().endsWith(":") || (row.spaced() && !dataMayBeSpaced);
    }

    /** Either sign of data is enough, unless the row has only one cell or a blank row sets the title apart. */
    private boolean couldBeData(CsvHeader row, boolean setApart) {
        if (row.separator() != header.separator() || row.columns().size() < width) {
            return false;
        }
        List<Cell> cells = cellsOf(row);
        boolean sorted = !setApart && isInOrderWithTheRest(row);
        boolean fits = required.stream()
                .mapToInt(name -> Spellings.matching(header.columns(), name)[0])
                .allMatch(column -> fits(cells.get(column), column) || (sorted && cells.get(column) == Cell.EMPTY));
        boolean hasFigure = IntStream.range(0, width)
                .anyMatch(column -> cells.get(column).isFigure() && mayHold(column, cells.get(column)));
        // A title's one cell is at the left, and no value of the table.
        boolean isAlone = width > 1
                && isAlone(cells)
                && !sorted
                && !(hasFigure && cells.getFirst() == Cell.EMPTY)
                && !beginsLikeARowBelow(row);
        return (setApart || isAlone) ? fits && hasFigure : fits || hasFigure;
    }

    /** Sorting brings just the rows with an empty cell to the top, so that none like them is left below. Capitals don't count, or any title would come first. */
    private boolean isInOrderWithTheRest(CsvHeader row) {
        List<String> firsts = Stream.concat(Stream.of(row.columns(), header.columns()), textsBelow.stream())
                .map(List::getFirst)
                .toList();
        List<String> inOrder =
                firsts.stream().sorted(String.CASE_INSENSITIVE_ORDER).toList();
        return below.size() > 1 && (firsts.equals(inOrder) || firsts.equals(inOrder.reversed()));
    }

    private boolean beginsLikeARowBelow(CsvHeader row) {
        String first = row.columns().getFirst();
        return !first.isBlank() && textsBelow.stream().anyMatch(texts -> first.equals(texts.getFirst()));
    }

    /** {@return whether a row comes under another header of this table, in which a column is missing or has another name} */
    private boolean isOfAnotherTable(CsvHeader head, CsvHeader row) {
        int size = head.columns().size();
        long named = required.stream()
                .filter(name -> Spellings.matching(head.columns(), name).length > 0)
                .count();
        return head.separator() == row.separator()
                && row.columns().size() == size
                && row.names() > 1
                && head.names() > 1
                && cellsOf(head).stream().noneMatch(Cell::isFigure)
                && named >= (head.names() < required.size() ? 2 : 1);
    }

    private boolean fits(Cell cell, int column) {
        return switch (cell) {
            case EMPTY -> mayHold(column, Cell.EMPTY);
            case TEXT -> mayHold(column, Cell.TEXT) || mayHold(column, Cell.CODE) || !hasFigures(column);
            case NUMBER, DATE, CODE -> true;
        };
    }

    private boolean hasFigures(int column) {
        return below.stream().anyMatch(row -> row.get(column).isFigure());
    }

    private boolean mayHold(int column, Cell cell) {
        return below.isEmpty()
                || (cell != Cell.EMPTY && CsvHeader.areOfSettings(header.columns()))
                || below.stream().anyMatch(row -> row.get(column) == cell);
    }

    private static boolean isAlone(List<Cell> cells) {
        return cells.stream().filter(cell -> cell != Cell.EMPTY).count() <= 1;
    }

    private static List<Cell> cellsOf(CsvHeader row) {
        return row.columns().stream().map(Cell::of).toList();
    }
}
