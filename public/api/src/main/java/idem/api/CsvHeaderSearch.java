package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.spi.Spellings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a CSV file's header and separator, by reading its first rows with each separator. The header is the first row
 * that has all the required columns. Nothing else can tell it from a title, so if none are required it is the first row.
 */
final class CsvHeaderSearch {
    private static final String SEPARATORS = ",;\t|";
    private static final String COMMA_LAST = ";\t|,";
    private static final int MAX_ROWS_ABOVE = 100;
    private static final int ROWS_TO_FIT = 100;

    /** A byte order mark and a line such as {@code sep=;}, both optional. */
    private static final Pattern PREAMBLE = Pattern.compile("^\uFEFF?(?:\\s*\"?sep=(.)\"?[,;\t| ]*(?:\r\n?|\n))?");

    private static final int MAX_PREAMBLE_BYTES = 1_024;

    private final InputFile file;
    private final List<String> required;

    /** The rows that each separator has given, in turn. */
    private final List<CsvHeader> scanned = new ArrayList<>();

    /** The rows that have all the required columns. */
    private final List<CsvHeader> candidates = new ArrayList<>();

    /** The rows that a separator divides, but not within quotes, with the widths that it gives them. */
    private final List<Division> divisions = new ArrayList<>();

    /** No row below this line can be the header. */
    private long lastLine = Long.MAX_VALUE;

    private @Nullable CsvHeader nearest;
    private @Nullable InvalidInputException broken;

    private record Division(long line, byte separator, int width, CsvScanner rowsBelow) {}

    CsvHeaderSearch(InputFile file, String... required) {
        this.file = file;
        this.required = List.of(required);
    }

    CsvHeader find() {
        byte[] first = new byte[(int) Math.min(file.size(), MAX_PREAMBLE_BYTES)];
        file.read(0, first, 0, first.length);
        Matcher preamble = PREAMBLE.matcher(new String(first, UTF_8));
        String declared = preamble.find() ? preamble.group(1) : null;
        long lines = declared == null ? 0 : preamble.group().lines().count();
        if (declared != null && !SEPARATORS.contains(declared)) {
            throw new InvalidInputException(file.name(), lines, "sep= must name a comma, a semicolon, a tab or a bar");
        }
        long start = preamble.group().getBytes(UTF_8).length;
        // A file of one column takes the first, which must not cut its numbers in two.
        String tried = MarkedFile.markOf(file) == NumberStyle.COMMA ? COMMA_LAST : SEPARATORS;
        for (byte separator : (declared == null ? tried : declared).getBytes(UTF_8)) {
            scan(new CsvScanner(file, start, file.size(), lines, separator, true, 1), separator);
        }
        if (candidates.isEmpty()) {
            throw noHeader();
        }
        candidates.sort(Comparator.comparingLong(CsvHeader::line));
        CsvHeader named = required.isEmpty() ? firstDivided() : belowTitle();
        CsvHeader header = required.size() > 1 ? named : withFittingSeparator(named);
        scanned.removeIf(row -> row.line() >= header.line());
        CsvTitle.check(file, header, required, scanned);
        return header;
    }

    private void scan(CsvScanner rows, byte separator) {
        int mostAbove = required.isEmpty() ? 0 : MAX_ROWS_ABOVE;
        try {
            for (int above = 0; above <= mostAbove && rows.linesPassed() < lastLine && rows.next(); above++) {
                CsvHeader row = CsvHeader.of(rows, separator);
                scanned.add(row);
                if (rows.fields() > 1 && !rows.hasStrayQuote()) {
                    divisions.add(new Division(row.line(), separator, rows.fields(), row.rowsBelow(file)));
                }
                if (lacking(row).isEmpty()) {
                    candidates.add(row);
                    lastLine = row.names() > 1 && row.names() == rows.fields() ? row.line() : lastLine;
                } else if (nearest == null
                        || lacking(row).size() < lacking(nearest).size()) {
                    nearest = row;
                }
            }
        } catch (InvalidInputException e) {
            broken = broken == null ? e : broken;
        }
    }

    private CsvHeader firstDivided() {
        return candidates.stream()
                .filter(row -> row.columns().size() > 1)
                .findFirst()
                .orElse(candidates.getFirst());
    }

    /**
     * A title may have a required column's name in it. The next row displaces it only if the file can't be read otherwise.
     * A row that begins with a blank is no title, but a header whose index has no name.
     */
    private CsvHeader belowTitle() {
        CsvHeader first = candidates.getFirst();
        for (CsvHeader later : candidates) {
            if (later.names() > first.names()
                    && (first.names() == 1 || later.separator() == first.separator())
                    && !first.columns().getFirst().isBlank()
                    && couldBeHeaderBelow(first, later)) {
                if (fit(first.rowsBelow(file), first.columns().size())) {
                    throw new InvalidInputException(
                            file.name(),
                            first.line(),
                            "either this line or line " + later.line()
                                    + " could be the header; remove any title, and give each column a name");
                }
                return first.names() == 1 ? later : first;
            }
        }
        return first;
    }

    /** {@return whether a row is the next after a title, has no number, and has rows below that fit it} */
    private boolean couldBeHeaderBelow(CsvHeader title, CsvHeader row) {
        CsvScanner between = row.scanner(file, title.end(), row.end(), title.lastLine());
        return row.columns().stream()
                        .allMatch(cell ->
                                NumberStyle.plain(cell, NumberStyle.POINT).isEmpty())
                && fit(row.rowsBelow(file), row.columns().size())
                && between.next()
                && between.line() == row.line();
    }

    /** One name does not prove a separator, as "Loss, EUR;Zone" shows. So the rows below must fit no other. */
    private CsvHeader withFittingSeparator(CsvHeader header) {
        for (Division other : divisions) {
            if (other.line() == header.line()
                    && other.separator() != header.separator()
                    && fit(other.rowsBelow(), other.width())) {
                Optional<CsvHeader> rival = candidates.stream()
                        .filter(row -> row.line() == other.line() && row.separator() == other.separator())
                        .findFirst();
                // A name is found whatever tabs are around it, so an undivided line may only seem to be that name.
                boolean padded = rival.isPresent() && header.columns().size() == 1;
                if (!padded && fit(header.rowsBelow(file), header.columns().size())) {
                    throw new InvalidInputException(
                            file.name(),
                            header.line(),
                            "either " + shown(header.separator()) + " or " + shown(other.separator())
                                    + " could separate the fields; say which in a first line such as sep=;");
                }
                return rival.orElse(header);
            }
        }
        return header;
    }

    /** {@return whether there are rows, and the first ones all have this width} */
    private static boolean fit(CsvScanner rows, int width) {
        try {
            int count = 0;
            for (; count < ROWS_TO_FIT && rows.next(); count++) {
                if (rows.fields() != width) {
                    return false;
                }
            }
            return count > 0;
        } catch (InvalidInputException _) {
            return false;
        }
    }

    private InvalidInputException noHeader() {
        CsvHeader row = nearest;
        if (broken != null && (row == null || lacking(row).size() == required.size())) {
            return broken;
        } else if (row == null) {
            return new InvalidInputException(file.name(), 1, "the header line is missing");
        }
        return new InvalidInputException(
                file.name(),
                row.line(),
                "the header must be " + String.join(",", required) + " in any order, but has no column "
                        + lacking(row).getFirst()
                        + Table.doubtAbout(row.columns(), lacking(row).getFirst()));
    }

    private List<String> lacking(CsvHeader row) {
        return required.stream()
                .filter(name -> Spellings.matching(row.columns(), name).length == 0)
                .toList();
    }

    private static String shown(byte separator) {
        return separator == '\t' ? "a tab" : Table.quoted(Character.toString(separator));
    }
}
