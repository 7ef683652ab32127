package idem.api;

import idem.api.spi.FileNames;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the files of a table, in the order of its rows. It refuses what would leave rows out, or count them twice. */
final class TableFiles {
    /** What tools leave among the parts. Any other file may hold rows, and so is read or refused. */
    private static final Pattern MARKER = Pattern.compile(
            "(?s)(?:^|/)(?:(?:_SUCCESS|_(?:common_)?metadata|\\.[^/]+\\.crc|\\.DS_Store|\\._[^/]+|\\.gitkeep"
                    + "|SHA256SUMS\\.(?:asc|sig|gpg))$|\\.ipynb_checkpoints/)");

    /** The folders in which Hadoop, Spark, Hive and Impala keep parts until their job commits. */
    private static final Pattern STAGING =
            Pattern.compile("(?:^|/)(_temporary|\\.(?:spark|hive)-staging[^/]*|_impala_insert_staging|__magic[^/]*)/");

    private static final String FORMATS = "csv|tsv|txt|gz|parquet";

    /** What is added to a part's name when it is packed, encrypted or cut into volumes, so that it can't be read. */
    private static final String PACKED =
            "(?:\\.(?:tar\\.gz|tgz|tar|zip|7z|(?:part\\d+\\.)?rar|[zr]\\d\\d|bz2|xz|zstd?|z|lz[4o]?|lzma"
                    + "|snappy|deflate|br|gzip|bgz|gpg|pgp|age|enc))++(?:\\.\\d{3})?|(?<=\\.(?:" + FORMATS
                    + "))\\.0\\d\\d";

    /** What is added to a part's name while it is written. */
    private static final String UNFINISHED =
            "\\.(?:tmp|temp|partial|crdownload|download|filepart|_COPYING_|inprogress|(?<=\\.(?:" + FORMATS
                    + "|zip)\\.)part)";

    private static final Pattern UNREADY = Pattern.compile("(?i)(?=\\.)(" + PACKED + ")?(" + UNFINISHED + ")?$");

    private static final Pattern UNFINISHED_FOLDER = Pattern.compile("(?is)[^=]*(?:" + UNFINISHED + "|\\.part)/");

    /** The endings of what is no part, though it is named like one: backups, parts that were switched off, and documents about them. */
    private static final Pattern OF_NO_PART = Pattern.compile(
            "(?i)(?:[~#]|[._-](?:bak|backup|orig|old|sw[op]|off|disabled|ignored?|skip"
                    + "|md5|sha\\d*|sig|asc|dvc|lock|log|done|ok|idx|tbi|meta|metadata|schema|manifest|csvt|prj"
                    + "|json|jsonl|ya?ml|toml|xml|md|html?|pdf|png|jpe?g|svg|docx?|xls[xmb]?|ods|py|r|sql|sh|ipynb|java|jar|out|err|rds|rdata|dta|sav|sas7bdat|pkl))$");

    /** A pattern that names one of these formats leaves the others out on purpose. */
    private static final List<String> TABLE_ENDINGS = Stream.of(".csv", ".tsv", ".txt", ".parquet")
            .flatMap(ending -> Stream.of(ending, ending + ".gz"))
            .toList();

    /** Where a file's or a folder's name says that it is a table. Whatever follows that is no part of the table's own name. */
    private static final Pattern FORMAT =
            Pattern.compile("(?:\\.(?:snappy|zstd|gz|gzip|lz4|brotli))?\\.(?:csv|tsv|txt|parquet)(?![a-z0-9])");

    /** The folders and files that other readers of tables pass over, and editors' backups. */
    private static final Pattern ASIDE =
            Pattern.compile("(?is)(?:\\.|~\\$|_tmp\\.).*|_[^=]*/|.*(?:~|#|\\.(?:bak|orig|old))/?");

    /** A partition's value is data, and says nothing of copies. */
    private static final String IN_NO_VALUE = "(?<!=[^/]{0,255}(?=[^/]{0,255}/))";

    /** What file managers, browsers, shared drives and converters change in the name of a copy. */
    private static final Pattern COPY = Pattern.compile("(?<=^|/)(?:copy of |tmp_(?![^/]*=))|(?=[ _(.-])"
            + "(?:-copy\\d*|[-_.](?:backup|bak|tmp)|\\.save| - (?:copy|kopie|copie|copia)|[ _]copy(?: \\d+)?| ?\\((?:[^()/]* )?copy(?: [-\\d ]+)?\\)|\\.sync-conflict-[-\\w]+)++(?=[./]|$)"
            + IN_NO_VALUE + "|(?:\\.(?:csv|tsv|txt|parquet|parq|pq|snappy|gz))++$");

    /** Browsers, macOS and wget number the copies of what they have. Parts that all have such a number are a series. */
    private static final Pattern COPYS_NUMBER = Pattern.compile("(?i)(?=[ (.])(?: ?\\(\\d{1,3}\\)(?=[./]|$)"
            + IN_NO_VALUE + "| [2-9](?=\\.[^/]*$)|(?=\\.\\d)(?<=\\.(?:" + FORMATS + "))\\.[1-9]\\d?$)");

    /** How {@code split} and writers of parts count on after a file's ending. */
    private static final Pattern PIECE = Pattern.compile(
            "[^/]*\\d|[._-](?:part[._-]?)?(?!gz)a*[a-z]{2}(?:\\.gz)?$|[_-][^/]+\\.(?:csv|tsv|txt|parquet)(?:\\.gz)?$");

    /** What a part has in place of its ending if it is packed, or is being written. */
    private static final Pattern OF_A_PART =
            Pattern.compile("(?is)(?:\\.(?:" + FORMATS + "|part)(?![a-z]).*)?|" + PACKED + "|" + UNFINISHED);

    private static final Pattern NUMBER = Pattern.compile("0*([0-9]+)");

    private final FilePattern pattern;
    private final List<String> parts;

    /** The parts' {@link #identity identities}, and the same without their numbers. */
    private final Set<String> found;

    private final Set<String> series;

    /** Whether the pattern says how the parts' names begin or end, and they differ by words, as {@code claims-jan} and {@code claims-feb} do. */
    private final boolean areNamedByWords;

    private TableFiles(Input input, String name) {
        pattern = new FilePattern(name);
        List<String> files = pattern.withoutOtherSpellingsOfItsFolder(input.files());
        parts = files.stream().filter(this::couldBePart).toList();
        found = parts.stream().map(TableFiles::identity).collect(Collectors.toSet());
        series = found.stream().map(TableFiles::seriesOf).collect(Collectors.toSet());
        areNamedByWords = pattern.hasAStem() && parts.stream().anyMatch(pattern::hasAWordForAStar);
        refuseUnfinished(input, files);
        if (name.contains("*")) {
            files.stream()
                    .filter(file -> !pattern.matches(file) && !isMarker(file))
                    .forEach(this::refuseIfLeftOut);
        }
        pattern.firstAtAnotherDepth(files.stream().filter(file -> !isMarker(file)))
                .ifPresent(file -> {
                    throw new InvalidInputException(
                            file,
                            "is left out by " + name
                                    + ", since stars stand for no slash; name the table's folder instead");
                });
        parts.forEach(this::refuseIfAside);
        refuseCopies();
        refuseOtherForms();
    }

    static List<String> matching(Input input, String name) {
        if (input.has(name)) {
            return List.of(name);
        }
        var table = new TableFiles(input, name);
        if (table.parts.isEmpty()) {
            throw new InvalidInputException(name, "no such file in the input");
        }
        return table.inOrder();
    }

    private List<String> inOrder() {
        Map<String, String> keys = new HashMap<>();
        parts.forEach(part -> keys.put(part, sortKey(Objects.requireNonNull(pattern.spelled(part)))));
        return parts.stream().sorted(Comparator.comparing(keys::get)).toList();
    }

    private boolean couldBePart(String file) {
        return pattern.matches(file) && !isMarker(file);
    }

    private static boolean isMarker(String file) {
        return MARKER.matcher(file).find() || FileNames.isChecksumList(file);
    }

    /** Looks beyond the parts, since a pattern such as {@code part-*.csv} does not match what was to become one. */
    private void refuseUnfinished(Input input, List<String> files) {
        Set<String> tops = parts.stream().flatMap(PartitionFolder::foldersAbove).collect(Collectors.toSet());
        for (String file : files) {
            Matcher staging = STAGING.matcher(file);
            if (staging.find()) {
                String folder = file.substring(0, staging.start(1));
                if (pattern.matches(file) || pattern.looksIn(folder) || tops.contains(folder)) {
                    throw unfinished(file, staging.group(1));
                }
            }
            Matcher unready = UNREADY.matcher(file);
            if (unready.find()) {
                String part = file.substring(0, unready.start());
                boolean isPacked = unready.group(2) == null;
                // An archive's name may lack the ending of what it holds, and Parquet's may end in its codec.
                boolean isMissing = (couldBePart(part) || (unready.group(1) != null && lacksOnlyAnEnding(part)))
                        && !found.contains(identity(part));
                // What is only numbered may be a part with a header of its own. Opening it shows that.
                boolean isUnreadable = !unready.group().matches("\\.\\d+")
                        && couldBePart(file)
                        && !(isPacked && Parquet.isItsFormat(input.file(file)));
                if (isUnreadable || (isMissing && !couldBePart(file))) {
                    throw !isPacked
                            ? unfinished(file, "it")
                            : new InvalidInputException(
                                    file, "is packed in a form that can't be read; unpack it, or pack it with gzip");
                }
            }
        }
    }

    /**
     * A file that the pattern misses only by its endings, or by a dot before its name, may be a part in any form. So it is passed over only if
     * that part is there, or if its ending is known to be no part's.
     */
    private void refuseIfLeftOut(String file) {
        int start = file.lastIndexOf('/') + 1;
        String shown = file.startsWith(".", start) ? file.substring(0, start) + file.substring(start + 1) : file;
        for (int end = shown.length(); end > start; end = shown.lastIndexOf('.', end - 1)) {
            String name = shown.substring(0, end);
            String added = shown.substring(end);
            boolean isAPartsName = couldBePart(name) && (added.isEmpty() || pattern.endsInAnEnding());
            if (isAPartsName
                    || lacksOnlyAnEnding(name)
                    || (areNamedByWords
                            && name.indexOf('.', start) < 0
                            && OF_A_PART.matcher(added).matches()
                            && matchesWithAnEnding(name))) {
                boolean isInAnotherFormat = !isAPartsName
                        && !couldBePart(shown + ".gz")
                        && TABLE_ENDINGS.stream().anyMatch(ending -> FileNames.endsIn(shown, ending));
                if (found.contains(identity(name))
                        || isInAnotherFormat
                        || OF_NO_PART.matcher(file).find()) {
                    return;
                }
                throw new InvalidInputException(
                        file,
                        "is named like a part that the table lacks, so it may be packed, or left from a write that did not finish;"
                                + " give it a part's form and name, or move it away");
            }
        }
    }

    private boolean lacksOnlyAnEnding(String name) {
        return series.contains(seriesOf(identity(name))) && matchesWithAnEnding(name);
    }

    private boolean matchesWithAnEnding(String name) {
        return Stream.concat(TABLE_ENDINGS.stream(), Stream.of(".gz")).anyMatch(ending -> couldBePart(name + ending));
    }

    private static InvalidInputException unfinished(String file, String leftOver) {
        return new InvalidInputException(
                file, "is left from a write that did not finish; write the table again, or remove " + leftOver);
    }

    private void refuseIfAside(String part) {
        String[] names = part.split("(?<=/)", -1);
        for (int depth = 0; depth < names.length; depth++) {
            String asked = pattern.nameAt(depth) + (names[depth].endsWith("/") ? "/" : "");
            if (UNFINISHED_FOLDER.matcher(names[depth]).matches()
                    && !UNFINISHED_FOLDER.matcher(asked).matches()) {
                throw unfinished(part, names[depth]);
            }
            if (ASIDE.matcher(names[depth]).matches() && !ASIDE.matcher(asked).matches()) {
                throw new InvalidInputException(
                        part,
                        "is hidden or a backup, so its rows may be there twice; move " + names[depth]
                                + " out of the table, or rename it");
            }
        }
    }

    private void refuseCopies() {
        Map<String, String> seen = new HashMap<>();
        for (String part : parts) {
            String other = seen.putIfAbsent(identity(part), part);
            if (other != null) {
                throw copies(part, other);
            }
        }
        for (String part : parts) {
            refuseIfNumberedCopy(part, part, seen);
            // The number may come before another sign of a copy.
            refuseIfNumberedCopy(part, identity(part), seen);
        }
    }

    private static void refuseIfNumberedCopy(String part, String name, Map<String, String> partsByIdentity) {
        for (Matcher number = COPYS_NUMBER.matcher(name); number.find(); ) {
            String unnumbered = number.replaceAll("");
            String original = partsByIdentity.get(identity(unnumbered));
            if (original != null) {
                throw copies(part, original);
            }
            number.reset(unnumbered);
        }
    }

    /**
     * Refuses two files or folders whose names agree up to a format's ending, whatever follows that, as {@code a.csv}, {@code a.csv.save} and
     * Spark's {@code a.parquet/} do. They may both go on with a number, as the pieces of one file do.
     */
    private void refuseOtherForms() {
        record Form(String path, boolean isNumbered, String part) {}
        Map<String, Form> byStem = new HashMap<>();
        for (String part : parts) {
            String folded = FilePattern.folded(part);
            Matcher format = FORMAT.matcher(folded);
            while (format.find()) {
                int slash = folded.indexOf('/', format.end());
                int end = slash < 0 ? folded.length() : slash;
                if (slash >= 0 && folded.lastIndexOf('=', end) > folded.lastIndexOf('/', format.start())) {
                    continue;
                }
                var form = new Form(
                        folded.substring(0, end),
                        PIECE.matcher(folded).region(format.end(), end).lookingAt(),
                        part);
                Form other = byStem.putIfAbsent(folded.substring(0, format.start()), form);
                if (other != null && !other.path.equals(form.path) && !(other.isNumbered && form.isNumbered)) {
                    throw copies(part, other.part);
                }
            }
        }
    }

    private static InvalidInputException copies(String part, String other) {
        return new InvalidInputException(
                part,
                "and " + other + " are named as copies of one part; keep only one, or rename one if their rows differ");
    }

    private static String seriesOf(String identity) {
        return NUMBER.matcher(identity).replaceAll("0");
    }

    private static String identity(String part) {
        return COPY.matcher(FilePattern.folded(part)).replaceAll("");
    }

    /** Puts its length before each number, so that {@code part-2} comes before {@code part-10}. */
    private static String sortKey(String file) {
        return NUMBER.matcher(file)
                .replaceAll(number ->
                        String.format(Locale.ROOT, "%04d%s", number.group(1).length(), number.group(1)));
    }
}
