package idem.api;

import idem.api.CsvSample.Cell;
import idem.api.CsvSample.Kind;
import idem.api.spi.Spellings;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Holds the rows above a CSV file's header to be a title or notes, since they are passed over. Sorting a file, or joining two,
 * leaves data there. So a row is refused unless something shows that it is none. An empty cell shows nothing, since sorting
 * moves all the rows that have one.
 */
final class CsvTitle {
    /** Notes such as "Year,2027" and "Rows,2" are alike too, so a table takes more rows than those. */
    private static final int ROWS_OF_A_TABLE = 3;

    /** How the labels of common notes begin. Nothing but the word tells "Rows,20" from "East,20". */
    private static final Pattern LABEL = Pattern.compile(
            "(?i)(as (at|of)|author|count|created|currency|date|exported|generated|month|note|period|prepared|printed"
                    + "|quarter|record|report|row|run|sample|seed|source|title|unit|updated|version|year)s?( .*)?");

    /** Titles and labels are written so, and "east", "TX" and "P-1" are not. */
    private static final Pattern CAPITALIZED = Pattern.compile("\\p{Lu}.*\\p{Ll}|\\p{Lo}");

    private final CsvHeader header;
    private final List<String> required;
    private final CsvSample below;
    private final int width;

    /** Whether a blank row comes before the header, as none does after a sort. */
    private final boolean setApart;

    private CsvTitle(InputFile file, CsvHeader header, List<String> required, List<CsvHeader> above) {
        this.header = header;
        this.required = required;
        below = new CsvSample(file, header);
        width = header.columns().size();
        setApart = above.stream()
                .filter(row -> row.separator() == header.separator() && row.names() > 0)
                .allMatch(row -> row.lastLine() + 1 < header.line());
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
        var title = new CsvTitle(file, header, required, above);
        for (int at = 0; at < above.size(); at++) {
            CsvHeader row = above.get(at);
            boolean isHarmless = title.isMarkedAsNote(row)
                    || (title.isNoRow(row)
                            && !title.beginsATable(above.subList(at, above.size()))
                            && !(at > 0 && title.isOfAnotherTable(above.get(at - 1), row)));
            if (!isHarmless) {
                throw new InvalidInputException(
                        file.name(),
                        row.line(),
                        "this could be a row of data, but the header is on line " + header.line()
                                + "; put the header first, or begin a note with \"# \"");
            }
        }
    }

    /** {@return whether a row is a comment, has a label with a colon, or is a sentence with commas} */
    private boolean isMarkedAsNote(CsvHeader row) {
        Cell first = Cell.of(row).getFirst();
        boolean isSentence = row.spaced()
                && !(below.mayBeSpaced() && row.separator() == header.separator())
                && !anyColumn(column -> below.has(column, first));
        return row.columns().getFirst().startsWith("# ") || first.text().endsWith(":") || isSentence;
    }

    private boolean isNoRow(CsvHeader row) {
        List<Cell> cells = Cell.of(row);
        int[] filled = IntStream.range(0, cells.size())
                .filter(at -> !cells.get(at).isEmpty())
                .toArray();
        if (filled.length == 0) {
            return true;
        }
        int last = filled[filled.length - 1];
        boolean isDividedAlike = row.separator() == header.separator();
        if (filled.length == 1) {
            return !isDividedAlike || cells.size() < width || last >= width || isTitle(cells, last);
        }
        // A spreadsheet pads its notes to the table's width.
        boolean hasItsColumns = cells.size() >= width && (setApart ? last == width - 1 : last < width);
        return hasItsColumns ? doesNotFit(cells, isDividedAlike) : isNote(cells, isDividedAlike);
    }

    /** Judges the only cell of a row that is as wide as the table. */
    private boolean isTitle(List<Cell> cells, int column) {
        Cell cell = cells.get(column);
        if (isWrittenAsData(column, cell)) {
            return false;
        }
        long strange = below.strangeCharacters(column, cell);
        // "Annual losses" has two kinds of characters that TX and UT lack. "New York" has only one that Texas and Utah
        // do.
        return setApart
                || (isForeign(column, cell) && !below.mayHold(column, Kind.CODE))
                || (width > 1
                        && (strange > 1
                                || !(below.followsByName(cells) || (strange == 0 && below.followsByAnyColumn(cells)))));
    }

    /** Judges a row that has a cell for each column. It must have one that its column can't hold, and none that looks like data. */
    private boolean doesNotFit(List<Cell> cells, boolean isDividedAlike) {
        IntPredicate isFilled = column -> !cells.get(column).isEmpty();
        boolean hasAStranger = anyColumn(isFilled.and(column -> isForeign(column, cells.get(column))));
        boolean looksLikeData = anyColumn(isFilled.and(column -> isWrittenAsData(column, cells.get(column))));
        boolean isLabelled = hasLabel(cells) && !isWrittenAsData(0, cells.getFirst());
        if (!isDividedAlike && hasAStranger) {
            return true;
        }
        boolean isPadded = !isFilled.test(width - 1);
        return (isLabelled && (setApart || isPadded)) || (!looksLikeData && (hasAStranger || setApart));
    }

    /** Judges a row with other columns than the table's, as a note has, and a row of another export too. */
    private boolean isNote(List<Cell> cells, boolean isDividedAlike) {
        Cell first = cells.getFirst();
        long figures = cells.stream().filter(cell -> cell.kind().isFigure()).count();
        if (anyColumn(column -> below.has(column, first))) {
            return false;
        } else if (hasLabel(cells) || !hasWhatIsRead(cells)) {
            return true;
        } else if (figures > 1 || (!first.isEmpty() && anyColumn(column -> isWrittenAsData(column, first)))) {
            return false;
        }
        boolean isWrittenAlike = anyColumn(column -> isWrittenLike(column, first));
        return setApart || !isDividedAlike || (!isWrittenAlike && cells.size() < required.size());
    }

    /** {@return whether a row has a figure of a kind that the program reads, or that reads none} */
    private boolean hasWhatIsRead(List<Cell> cells) {
        List<Integer> read = required.stream()
                .map(name -> Spellings.matching(header.columns(), name)[0])
                .toList();
        return read.stream().noneMatch(below::hasFigures)
                || cells.stream()
                        .map(Cell::kind)
                        .anyMatch(kind -> kind.isFigure() && read.stream().anyMatch(at -> below.mayHold(at, kind)));
    }

    /** The keys of settings are such words too, and so may the values of another table's first column be. */
    private boolean hasLabel(List<Cell> cells) {
        Cell first = cells.getFirst();
        return !CsvHeader.areOfSettings(header.columns())
                && !below.hasAny(0, LABEL.asMatchPredicate())
                && (LABEL.matcher(first.text()).matches() || namesAColumn(first));
    }

    private boolean namesAColumn(Cell cell) {
        return !cell.isEmpty() && Spellings.matching(header.columns(), cell.text()).length > 0;
    }

    /** {@return whether a cell is like those of a column, in a way in which no title or label is} */
    private boolean isWrittenAsData(int column, Cell cell) {
        return below.has(column, cell)
                || (cell.kind().isFigure()
                        ? below.mayHold(column, cell.kind())
                        : isWrittenLike(column, cell)
                                && below.hasTheStyleOf(column, cell)
                                && !CAPITALIZED.matcher(cell.text()).lookingAt()
                                && !namesAColumn(cell));
    }

    private boolean isWrittenLike(int column, Cell cell) {
        return below.mayHold(column, cell.kind()) && below.strangeCharacters(column, cell) == 0;
    }

    /** A code or a number may be a name, and a column of numbers may be one of codes. */
    private boolean isForeign(int column, Cell cell) {
        return cell.kind() != Kind.CODE
                && !below.mayHold(column, cell.kind())
                && (cell.kind() == Kind.TEXT || below.hasFigures(column));
    }

    /** {@return whether the first of some rows are alike, and have a figure, as those of a table with any other columns would} */
    private boolean beginsATable(List<CsvHeader> rows) {
        List<Kind> kinds = kindsOf(rows.getFirst());
        return !setApart
                && rows.size() >= ROWS_OF_A_TABLE
                && kinds.stream().filter(kind -> kind != Kind.EMPTY).count() > 1
                && kinds.stream().anyMatch(Kind::isFigure)
                && rows.stream()
                        .limit(ROWS_OF_A_TABLE)
                        .allMatch(row -> !isMarkedAsNote(row) && kindsOf(row).equals(kinds));
    }

    /** {@return whether a row comes under another header of this table, in which a column is missing or has another name} */
    private boolean isOfAnotherTable(CsvHeader head, CsvHeader row) {
        long named = required.stream()
                .filter(name -> Spellings.matching(head.columns(), name).length > 0)
                .count();
        return head.separator() == row.separator()
                && row.columns().size() == head.columns().size()
                && (head.columns().size() == 1
                        ? width > 1 && head.separator() == header.separator()
                        : row.names() > 1 && head.names() > 1)
                && kindsOf(head).stream().noneMatch(Kind::isFigure)
                && named >= (head.names() > 1 && head.names() < required.size() ? 2 : 1);
    }

    private boolean anyColumn(IntPredicate test) {
        return IntStream.range(0, width).anyMatch(test);
    }

    private static List<Kind> kindsOf(CsvHeader row) {
        return Cell.of(row).stream().map(Cell::kind).toList();
    }
}
