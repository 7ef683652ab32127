package idem.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The first rows below a CSV file's header, which show what its columns hold and how that is written. With no rows, a column may hold anything. */
final class CsvSample {
    private static final int MOST_ROWS = 100;

    /** Fewer rows are often in order by chance. */
    private static final int ROWS_OF_AN_ORDER = 4;

    private static final Pattern DIGITS = Pattern.compile("\\d+");

    private static final List<IntPredicate> KINDS_OF_CHARACTERS = List.of(
            Character::isUpperCase,
            Character::isLowerCase,
            Character::isDigit,
            Character::isSpaceChar,
            c -> Character.getType(c) == Character.OTHER_LETTER);

    /** The ways in which {@code sort} and spreadsheets compare. To {@code sort -n}, whatever is no number is 0. */
    private static final List<Comparator<String>> ORDERS = List.of(
            String.CASE_INSENSITIVE_ORDER,
            Comparator.naturalOrder(),
            Comparator.comparingDouble(text -> NumberStyle.plain(text, NumberStyle.POINT)
                    .or(() -> NumberStyle.plain(text, NumberStyle.COMMA))
                    .map(Double::parseDouble)
                    .orElse(0.0)));

    enum Kind {
        EMPTY,
        NUMBER,
        DATE,

        /** One word with a digit, as a column of numbers may hold if those are codes. */
        CODE,
        TEXT;

        static Kind of(String cell) {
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

    /** A field without the spaces around it. */
    record Cell(String text, Kind kind) {
        static List<Cell> of(CsvHeader row) {
            return row.columns().stream()
                    .map(String::strip)
                    .map(text -> new Cell(text, Kind.of(text)))
                    .toList();
        }

        boolean isEmpty() {
            return kind == Kind.EMPTY;
        }

        /** Tells "east", "East", "EAST" and "#east" apart. */
        private List<Boolean> style() {
            return List.of(
                    text.chars().anyMatch(Character::isUpperCase),
                    text.chars().anyMatch(Character::isLowerCase),
                    text.startsWith("#"));
        }

        /** Codes that differ only in their numbers have one form. */
        private String form() {
            return kind == Kind.CODE ? DIGITS.matcher(text).replaceAll("0") : text;
        }
    }

    private final CsvHeader header;
    private final List<List<Cell>> rows = new ArrayList<>();
    private boolean hasSpacedRow;

    CsvSample(InputFile file, CsvHeader header) {
        this.header = header;
        try {
            for (CsvScanner below = header.rowsBelow(file); rows.size() < MOST_ROWS && below.next(); ) {
                if (below.fields() == header.columns().size()) {
                    CsvHeader row = CsvHeader.of(below, header.separator());
                    rows.add(Cell.of(row));
                    hasSpacedRow |= row.columns().getLast().startsWith(" ");
                }
            }
        } catch (InvalidInputException _) {
            // The broken row is refused when the cursor gets there.
        }
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    /** {@return whether a space may follow each separator in a row of data} */
    boolean mayBeSpaced() {
        return hasSpacedRow || header.spaced() || rows.isEmpty();
    }

    /** {@return whether a column has this text, or a code of its form} */
    boolean has(int column, Cell cell) {
        return (cell.kind == Kind.TEXT || cell.kind == Kind.CODE)
                && cellsOf(column).map(Cell::form).anyMatch(cell.form()::equals);
    }

    boolean hasAny(int column, Predicate<String> test) {
        return cellsOf(column).map(Cell::text).anyMatch(test);
    }

    /** {@return whether a column has a value that uses capitals as a cell does} */
    boolean hasTheStyleOf(int column, Cell cell) {
        return rows.isEmpty() || cellsOf(column).map(Cell::style).anyMatch(cell.style()::equals);
    }

    /** Each row of a table of settings holds another kind of thing, and a column with no value shows nothing. */
    boolean mayHold(int column, Kind kind) {
        return CsvHeader.areOfSettings(header.columns())
                || cellsOf(column).allMatch(Cell::isEmpty)
                || cellsOf(column).anyMatch(cell -> cell.kind == kind);
    }

    boolean hasFigures(int column) {
        return cellsOf(column).anyMatch(cell -> cell.kind.isFigure());
    }

    /** {@return how many of capitals, small letters, letters without case, digits and spaces a cell has, and its column has not} */
    long strangeCharacters(int column, Cell cell) {
        return rows.isEmpty()
                ? 0
                : KINDS_OF_CHARACTERS.stream()
                        .filter(kind -> cell.text.chars().anyMatch(kind)
                                && cellsOf(column)
                                        .noneMatch(other -> other.text.chars().anyMatch(kind)))
                        .count();
    }

    /** {@return whether a row, the header and the rows below are in order by their first cells} Capitals don't count, or any title would come first. */
    boolean followsByName(List<Cell> above) {
        return rows.size() > 1 && isInOrder(above, 0, String.CASE_INSENSITIVE_ORDER);
    }

    /** {@return whether they are in any order by any column that has several values} */
    boolean followsByAnyColumn(List<Cell> above) {
        return rows.size() >= ROWS_OF_AN_ORDER
                && IntStream.range(0, header.columns().size())
                        .filter(column -> above.get(column).isEmpty())
                        .anyMatch(column -> ORDERS.stream()
                                .anyMatch(order -> order.compare(
                                                        rows.getFirst().get(column).text,
                                                        rows.getLast().get(column).text)
                                                != 0
                                        && isInOrder(above, column, order)));
    }

    private boolean isInOrder(List<Cell> above, int column, Comparator<String> order) {
        List<String> texts = Stream.concat(Stream.of(above, Cell.of(header)), rows.stream())
                .map(row -> row.get(column).text)
                .toList();
        return Stream.of(order, order.reversed())
                .anyMatch(way -> texts.equals(texts.stream().sorted(way).toList()));
    }

    private Stream<Cell> cellsOf(int column) {
        return rows.stream().map(row -> row.get(column));
    }
}
