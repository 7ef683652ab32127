package idem.oasis.reports;

import idem.oasis.tables.Folder;
import idem.oasis.tables.Numbering;
import idem.oasis.tables.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The values that some fields of the exposure have for each item or output. They come from Oasis's summary map, or else from the OED files beside it. */
public final class Grouping {
    private static final String PROPERTY_DAMAGE = "is_property_damage";
    private static final String COVERAGE_TYPE = "coverage_type_id";

    /** A coverage is counted once in a summary, however many perils and layers it has there. */
    private record Coverage(long location, long building, long type) {}

    private record Entry(List<String> values, Coverage coverage, double insuredValue) {}

    private record Counted(int summary, Coverage coverage) {}

    private final List<String> fields;
    private final long[] ids;
    private final List<Entry> entries;

    private Grouping(List<String> fields, long[] ids, List<Entry> entries) {
        this.fields = fields;
        this.ids = ids;
        this.entries = entries;
    }

    /** {@return the grouping of the items or outputs with these ids, or nothing if the directory does not show a field for each of them} */
    public static Optional<Grouping> read(
            Folder folder, String directory, List<String> fields, boolean ofItems, long[] ids) {
        boolean hasPolicies = folder.hasHeaded(directory + "fm_summary_map");
        String map = directory + (hasPolicies ? "fm" : "gul") + "_summary_map";
        if (!folder.hasHeaded(map)) {
            return Optional.empty();
        }
        Rows rows = folder.openHeaded(map, "loc_id");
        String idColumn = ofItems ? (hasPolicies ? "agg_id" : "item_id") : "output_id";
        List<Supplier<Optional<String>>> sources = new ArrayList<>();
        fields.forEach(field -> sourceOf(field, rows, folder, directory).ifPresent(sources::add));
        if (sources.size() < fields.size()
                || !Stream.of(idColumn, "tiv", COVERAGE_TYPE).allMatch(rows::has)) {
            return Optional.empty();
        }
        Map<Long, Entry> byId = new HashMap<>();
        while (rows.next()) {
            var entry = new Entry(
                    sources.stream()
                            .map(Supplier::get)
                            .flatMap(Optional::stream)
                            .toList(),
                    new Coverage(
                            rows.longInteger("loc_id"), orOne(rows, "building_id"), rows.longInteger(COVERAGE_TYPE)),
                    rows.exactNumber("tiv") * orOne(rows, "number_of_buildings"));
            Entry other = byId.putIfAbsent(rows.longInteger(idColumn), entry);
            if (entry.values().size() < fields.size()
                    || (other != null && !other.values().equals(entry.values()))) {
                return Optional.empty();
            }
        }
        List<Entry> entries = Arrays.stream(ids)
                .boxed()
                .filter(byId::containsKey)
                .map(byId::get)
                .toList();
        return entries.size() < ids.length ? Optional.empty() : Optional.of(new Grouping(fields, ids, entries));
    }

    /** {@return the set with a summary for each list of values} As in Oasis, they are numbered in the order of their least ids. */
    public SummarySet summarySet(int stage) {
        Numbering<List<String>> summaries = new Numbering<>();
        int[] summaryOf = new int[ids.length];
        for (int row : rowsById()) {
            summaryOf[row] = summaries.add(entries.get(row).values());
        }
        return new SummarySet(
                stage, summaryOf, IntStream.rangeClosed(1, summaries.size()).toArray(), new int[0], false);
    }

    /** {@return what a set's summaries stand for, unless it groups by other fields} */
    public SummaryInfo describe(SummarySet set) {
        Map<Integer, SummaryInfo.Summary> byId = new TreeMap<>();
        Set<Counted> counted = new HashSet<>();
        for (int row : rowsById()) {
            Entry entry = entries.get(row);
            int id = set.summaryIds()[set.summaryOf()[row]];
            SummaryInfo.Summary before = byId.getOrDefault(id, new SummaryInfo.Summary(id, entry.values(), 0));
            if (!before.values().equals(entry.values())) {
                return SummaryInfo.none();
            }
            double added = counted.add(new Counted(id, entry.coverage())) ? entry.insuredValue() : 0;
            byId.put(id, new SummaryInfo.Summary(id, entry.values(), before.insuredValue() + added));
        }
        return new SummaryInfo(fields, List.copyOf(byId.values()));
    }

    private List<Integer> rowsById() {
        return IntStream.range(0, ids.length)
                .boxed()
                .sorted(Comparator.comparingLong(row -> ids[row]))
                .toList();
    }

    /** {@return what gives a field's value for the current row of the map} */
    private static Optional<Supplier<Optional<String>>> sourceOf(
            String field, Rows map, Folder folder, String directory) {
        if (map.has(field)) {
            return Optional.of(() -> Optional.of(map.text(field)));
        } else if (field.equals(PROPERTY_DAMAGE)) {
            // Those types are buildings and contents.
            return Optional.of(
                    () -> Optional.of(List.of(1L, 3L).contains(map.longInteger(COVERAGE_TYPE)) ? "True" : "False"));
        }
        return fromOed(field, map, "loc_idx", folder, directory + "location")
                .or(() -> fromOed(field, map, "acc_idx", folder, directory + "account"));
    }

    /** The map's {@code index} counts the rows of that table from 0. A row of another name shows that the map was not made from it. */
    private static Optional<Supplier<Optional<String>>> fromOed(
            String field, Rows map, String index, Folder folder, String table) {
        if (!map.has(index) || !folder.hasHeaded(table)) {
            return Optional.empty();
        }
        Rows rows = folder.openHeaded(table, "AccNumber");
        if (!rows.has(field)) {
            return Optional.empty();
        }
        List<String> values = new ArrayList<>();
        List<String> names = new ArrayList<>();
        String name = Stream.of("LocNumber", "AccNumber")
                .filter(column -> rows.has(column) && map.has(column))
                .findFirst()
                .orElse("");
        while (rows.next()) {
            values.add(rows.text(field));
            names.add(name.isEmpty() ? "" : rows.text(name));
        }
        return Optional.of(() -> {
            long row = map.longInteger(index);
            return row >= 0
                            && row < values.size()
                            && (name.isEmpty() || names.get((int) row).equals(map.text(name)))
                    ? Optional.of(values.get((int) row))
                    : Optional.empty();
        });
    }

    private static long orOne(Rows row, String column) {
        return row.has(column) ? row.longInteger(column) : 1;
    }
}
