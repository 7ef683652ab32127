package idem.cluster.upgrade;

import idem.engine.wire.ByteSink;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes old records as {@link idem.engine.wire.RecordCodec} writes tagged ones. Fields are matched by their old names. */
final class Format4 {
    private static final Struct START = Struct.of("Lineage.Point");

    /** For the fields that early builds lacked, and that must not be null. */
    private static final Map<String, Object> DEFAULTS = Map.of(
            "Ledger.pieces",
            Struct.of("Pieces"),
            "Roster.lineage",
            Struct.of("Lineage"),
            "Lineage.recovered",
            START,
            "Mark.recovered",
            START,
            "NodeRecord.account",
            "OPEN",
            "Outcome.thrown",
            Struct.of("Thrown").with("taskNumber", -1L));

    private final ByteSink out = new ByteSink();

    private Format4() {}

    static byte[] encode(Struct record) {
        Format4 writer = new Format4();
        writer.write(Layout.Type.of(record.kind()), record);
        return writer.out.toArray();
    }

    private void write(Layout.Type type, Object value) {
        switch (type.name()) {
            case "int", "long", "Integer", "Long" -> out.putSigned((Long) value);
            case "boolean" -> out.putUnsigned((Boolean) value ? 1 : 0);
            case "String" -> out.putBytes(((String) value).getBytes(StandardCharsets.UTF_8));
            case "byte[]" -> out.putBytes((byte[]) value);
            case "List", "Set" -> {
                out.putUnsigned(((List<?>) value).size());
                ((List<?>) value).forEach(element -> member(type.arguments().getFirst(), element));
            }
            case "Map", "SortedMap" -> {
                out.putUnsigned(((Map<?, ?>) value).size());
                ((Map<?, ?>) value).forEach((key, content) -> {
                    member(type.arguments().getFirst(), key);
                    member(type.arguments().getLast(), content);
                });
            }
            default -> {
                switch (Layout.FORMAT_4.definitionOf(type)) {
                    case Layout.Constants constants ->
                        out.putUnsigned(constants.names().indexOf((String) value) + 1L);
                    case Layout.Kinds kinds -> {
                        String kind = ((Struct) value).kind();
                        out.putUnsigned(kinds.names().indexOf(kind) + 1L);
                        write(Layout.Type.of(kind), value);
                    }
                    case Layout.Fields fields -> fields(fields, (Struct) value);
                }
            }
        }
    }

    private void member(Layout.Type type, Object value) {
        out.putUnsigned(1);
        write(type, value);
    }

    private void fields(Layout.Fields fields, Struct record) {
        @Nullable Object[] values = new Object[fields.names().size()];
        long present = 0;
        for (int place = 0; place < values.length; place++) {
            String name = fields.names().get(place);
            Object value = record.get(name);
            values[place] = value != null ? value : DEFAULTS.get(record.kind() + "." + name);
            present |= values[place] == null ? 0 : 2L << place;
        }
        out.putUnsigned(present);
        for (int place = 0; place < values.length; place++) {
            Object value = values[place];
            if (value != null) {
                write(fields.types().get(place), value);
            }
        }
    }
}
