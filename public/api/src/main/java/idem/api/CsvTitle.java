package idem.api;

import idem.api.spi.Spellings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds the rows above a CSV file's header to be a title or notes, since they are passed over. Sorting a file, or joining two,
 * leaves data there. A row is judged by how like it is to the first rows below the header.
 */
final class CsvTitle {
    private static final int SAMPLED_ROWS = 100;

    /** Notes such as "Year,2027" and "Rows,2" are alike too, so a table takes more rows than those. */
    private static final int ROWS_OF_A_TABLE = 3;

    /** How the labels of common notes begin. Nothing but the word tells "Rows,20" from "East,20". */
    private static final Pattern LABEL = Pattern.compile(
            "(?i)(as (at|of)|author|count|created|currency|date|exported|generated|month|note|period|prepared|printed"
                    + "|quarter|record|report|row|run|sample|seed|source|title|unit|updated|version|year)s?( .*)?");

    /** Labels are written so, and "east", "TX" and "P-1" are not. */
    private static final Pattern CAPITALIZED = Pattern.compile("\\p{Lu}.*\\p{Ll}");

    private static final List<IntPredicate> KINDS_OF_CHARACTERS =
            List.of(Character::isUpperCase, Character::isLowerCase, Character::isDigit, Character::isSpaceChar);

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
    private final Set<String> formsBelow = new HashSet<>();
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
                    row.columns().forEach(text -> formsBelow.add(formOf(text)));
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
                            || (!setApart && title.beginsATable(above.subList(at, above.size())))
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
        boolean isSentence = row.spaced()
                && !(dataMayBeSpaced && row.separator() == header.separator())
                && !isLikeAValueBelow(first);
        return first.startsWith("# ") || first.strip().endsWith(":") || isSentence;
    }

    /** Either sign of data is enough, unless the row has only one cell or another separator, or a blank row sets the title apart. */
    private boolean couldBeData(CsvHeader row, boolean setApart) {
        boolean isDividedAlike = row.separator() == header.separator();
        if (row.columns().size() < width) {
            return couldLackColumns(row) || couldBeANameAndItsValue(row, setApart);
        } else if (!isDividedAlike && row.names() < 2) {
            return false;
        }
        List<Cell> cells = cellsOf(row);
        boolean sorted = !setApart && isInOrderWithTheRest(row) && !(isAlone(cells) && beginsUnlikeItsColumn(row));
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
        if (setApart || isAlone) {
            return fits && hasFigure;
        }
        return isDividedAlike
                ? fits || hasFigure
                : fits && (hasFigure || IntStream.range(0, width).noneMatch(this::hasFigures));
    }

    /** A note has a label and a value. A row of an export with fewer columns begins with no label, or has several figures in the table's order. */
    private boolean couldLackColumns(CsvHeader row) {
        List<Cell> cells = cellsOf(row);
        int column = 0;
        for (Cell cell : cells) {
            while (column < width && cell != Cell.EMPTY && !mayHold(column, cell)) {
                column++;
            }
            column++;
        }
        boolean isInTheTablesOrder = column <= width;
        return !below.isEmpty()
                && !isAlone(cells)
                && (isLikeAValueBelow(row.columns().getFirst())
                        || (isInTheTablesOrder
                                && (cells.getFirst().isFigure()
                                        || cells.stream().filter(Cell::isFigure).count() > 1)));
    }

    /**
     * A narrow row such as "east,20" has the shape of a note. It is data unless its first cell is a common label or a column's name,
     * or the table could make no use of it. A blank line or another separator speaks for a note, so then it must look more like data.
     */
    private boolean couldBeANameAndItsValue(CsvHeader row, boolean setApart) {
        List<Cell> cells = cellsOf(row);
        String first = row.columns().getFirst().strip();
        int[] read = required.stream()
                .mapToInt(name -> Spellings.matching(header.columns(), name)[0])
                .toArray();
        boolean hasAValue = cells.stream()
                        .anyMatch(cell -> cell.isFigure() && IntStream.of(read).anyMatch(at -> mayHold(at, cell)))
                || IntStream.of(read).noneMatch(this::hasFigures);
        if (below.isEmpty()
                || isAlone(cells)
                || !hasAValue
                || LABEL.matcher(first).matches()
                || Spellings.matching(header.columns(), first).length > 0) {
            return false;
        }
        boolean isWrittenAlike = IntStream.range(0, width).anyMatch(column -> isWrittenLike(column, first));
        if (setApart || row.separator() != header.separator()) {
            return isWrittenAlike && !CAPITALIZED.matcher(first).lookingAt();
        }
        return isWrittenAlike || cells.size() >= read.length;
    }

    /** {@return whether a column has such cells, and every kind of character that this one has} */
    private boolean isWrittenLike(int column, String text) {
        return mayHold(column, Cell.of(text)) && kindsUnknownTo(column, text) == 0;
    }

    /** {@return whether the first of some rows are alike, and have a figure, as those of a table with any other columns would} */
    private boolean beginsATable(List<CsvHeader> rows) {
        List<Cell> cells = cellsOf(rows.getFirst());
        return rows.size() >= ROWS_OF_A_TABLE
                && !isAlone(cells)
                && cells.stream().anyMatch(Cell::isFigure)
                && rows.stream()
                        .limit(ROWS_OF_A_TABLE)
                        .allMatch(row -> !isNote(row) && cellsOf(row).equals(cells));
    }

    /** {@return whether a cell below has this text, or is a code that differs only in its numbers} */
    private boolean isLikeAValueBelow(String text) {
        Cell kind = Cell.of(text);
        return (kind == Cell.TEXT || kind == Cell.CODE) && formsBelow.contains(formOf(text));
    }

    private static String formOf(String text) {
        return Cell.of(text) == Cell.CODE ? text.strip().replaceAll("\\d+", "0") : text.strip();
    }

    /** "Annual losses" has two kinds of characters that TX and UT lack. "New York" has only one that Texas and Utah do. */
    private boolean beginsUnlikeItsColumn(CsvHeader row) {
        return kindsUnknownTo(0, row.columns().getFirst()) > 1;
    }

    private long kindsUnknownTo(int column, String text) {
        return KINDS_OF_CHARACTERS.stream()
                .filter(kind -> has(kind, text) && textsBelow.stream().noneMatch(texts -> has(kind, texts.get(column))))
                .count();
    }

    private static boolean has(IntPredicate character, String cell) {
        return cell.strip().chars().anyMatch(character);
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
            case DATE -> mayHold(column, Cell.DATE) || !mayHold(column, Cell.NUMBER);
            case NUMBER, CODE -> true;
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
