package idem.cluster.upgrade;

import idem.engine.wire.ByteSource;
import idem.engine.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of formats 0 to 3.
 *
 * <pre>
 * int, long                a zigzag varint
 * boolean                  0 or 1
 * String, byte[]           length, bytes
 * int[], List, Set, Map    size, then the elements, or each key and value
 * enum                     the constant's place, from 0
 * sealed interface         the kind's place, from 0; then the record
 * record                   its fields in order
 * </pre>
 *
 * A field, element, key or value of reference type starts with a byte: 0 if it is null, and otherwise 1.
 */
final class OldDecoder {
    private static final Layout.Type INT = Layout.Type.of("int");

    private final Layout layout;
    private final ByteSource in;
    private final int length;

    private OldDecoder(Layout layout, byte[] bytes) {
        this.layout = layout;
        this.in = new ByteSource(bytes);
        this.length = bytes.length;
    }

    /** @throws MalformedException unless the bytes are exactly one such record */
    static Struct decode(Layout layout, String type, byte[] bytes) {
        OldDecoder decoder = new OldDecoder(layout, bytes);
        Struct record = (Struct) decoder.read(Layout.Type.of(type));
        if (decoder.in.position() != bytes.length) {
            throw new MalformedException("bytes follow the end of a " + type);
        }
        return record;
    }

    /** Reads a record by the newest layout that fits it. */
    static Struct decode(String type, byte[] bytes) {
        return byAnyLayout(layout -> decode(layout, type, bytes));
    }

    /** @throws MalformedException if every layout does */
    static <T> T byAnyLayout(Function<Layout, T> reading) {
        List<MalformedException> failures = new ArrayList<>();
        for (Layout layout : Layout.OLD) {
            try {
                return reading.apply(layout);
            } catch (MalformedException e) {
                failures.add(e);
            }
        }
        throw failures.getFirst();
    }

    private Object read(Layout.Type type) {
        return switch (type.name()) {
            case "int", "long", "Integer", "Long" -> in.signed();
            case "boolean" -> in.below(2) == 1;
            case "String" -> new String(in.bytes(), StandardCharsets.UTF_8);
            case "byte[]" -> in.bytes();
            case "int[]" -> elements(INT);
            case "List", "Set" -> elements(type.arguments().getFirst());
            case "Map", "SortedMap" ->
                entries(type.arguments().getFirst(), type.arguments().getLast());
            default ->
                switch (layout.definitionOf(type)) {
                    case Layout.Constants constants -> oneOf(constants.names());
                    case Layout.Kinds kinds -> read(Layout.Type.of(oneOf(kinds.names())));
                    case Layout.Fields fields -> {
                        List<@Nullable Object> values =
                                new ArrayList<>(fields.types().size());
                        fields.types().forEach(field -> values.add(slot(field)));
                        yield new Struct(type.name(), fields.names(), values);
                    }
                };
        };
    }

    private @Nullable Object slot(Layout.Type type) {
        return type.isPrimitive() || in.below(2) == 1 ? read(type) : null;
    }

    private Object member(Layout.Type type) {
        Object member = slot(type);
        if (member == null) {
            throw new MalformedException("a collection holds a null");
        }
        return member;
    }

    private List<Object> elements(Layout.Type type) {
        List<Object> elements = new ArrayList<>();
        for (int left = in.below(length); left > 0; left--) {
            elements.add(member(type));
        }
        return elements;
    }

    private Map<Object, Object> entries(Layout.Type key, Layout.Type value) {
        Map<Object, Object> entries = new LinkedHashMap<>();
        for (int left = in.below(length); left > 0; left--) {
            entries.put(member(key), member(value));
        }
        return entries;
    }

    private String oneOf(List<String> names) {
        return names.get(in.below(names.size()));
    }
}
