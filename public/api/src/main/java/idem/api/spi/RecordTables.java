package idem.api.spi;

import idem.api.Column;
import idem.api.Split;
import idem.api.Table;
import idem.api.TableWriter;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Matches a record's components with a table's columns. Only {@link idem.api.data} may call it. */
public final class RecordTables {
    private enum Kind {
        INT(int.class, Integer.class),
        LONG(long.class, Long.class),
        DOUBLE(double.class, Double.class),
        FLOAT(float.class, Float.class),
        BOOL(boolean.class, Boolean.class),
        TEXT(String.class, String.class),
        DECIMAL(BigDecimal.class, BigDecimal.class),
        DATE(LocalDate.class, LocalDate.class),
        INSTANT(Instant.class, Instant.class),
        ENUM(Enum.class, Enum.class);

        private final Class<?> plain;
        private final Class<?> boxed;

        Kind(Class<?> plain, Class<?> boxed) {
            this.plain = plain;
            this.boxed = boxed;
        }
    }

    /** @param type without any {@code Optional} around it */
    private record Binding(String name, Kind kind, Class<?> type, boolean isOptional) {
        boolean mayBeEmpty() {
            return isOptional || (kind.plain.isPrimitive() && !type.isPrimitive());
        }
    }

    private RecordTables() {}

    /**
     * {@return the names of the columns that a record is read from}
     *
     * @throws IllegalArgumentException if no table can hold such records
     */
    public static String[] names(Class<?> type) {
        return Arrays.stream(bindings(type)).map(Binding::name).toArray(String[]::new);
    }

    /** {@return some of a split's rows as one of {@link Columns}} No constructor has run for them yet. */
    public static Object read(Split split, long skipped, int rows, Class<?> type) {
        Table table = Table.open(split);
        for (long row = 0; row < skipped; row++) {
            var _ = table.next();
        }
        Binding[] bindings = bindings(type);
        Object[] arrays = layout(type).newArrays(rows);
        for (int row = 0; row < rows && table.next(); row++) {
            for (int at = 0; at < arrays.length; at++) {
                Binding binding = bindings[at];
                switch (arrays[at]) {
                    case double[] doubles -> doubles[row] = table.number(binding.name);
                    case long[] longs -> longs[row] = table.longInteger(binding.name);
                    case int[] ints -> ints[row] = table.integer(binding.name, Integer.MIN_VALUE, Integer.MAX_VALUE);
                    case Object[] values -> put(values, row, table, binding);
                    default -> Array.set(arrays[at], row, field(table, binding));
                }
            }
        }
        return Columns.ofComponents(type, arrays, 0);
    }

    /**
     * {@return the columns that such records are written to}
     *
     * @param given none, or one for each component
     */
    public static Column[] columns(Class<?> type, Column[] given) {
        Binding[] bindings = bindings(type);
        if (given.length == 0) {
            return Arrays.stream(bindings).map(each -> column(type, each)).toArray(Column[]::new);
        } else if (given.length != bindings.length) {
            throw new IllegalArgumentException(type.getSimpleName() + " has " + bindings.length
                    + " components, so give write that many columns, or none");
        }
        return given;
    }

    /** Adds a record's fields to a row, which the caller then ends. */
    public static void add(TableWriter table, Record record) {
        for (Object component : Columns.components(record)) {
            var _ = switch (component instanceof Optional<?> optional ? optional.orElse(null) : component) {
                case null -> table.addNull();
                case Integer value -> table.add(value.longValue());
                case Long value -> table.add(value.longValue());
                case BigDecimal value -> table.add(value);
                case Number value -> table.add(value.doubleValue());
                case Boolean value -> table.add(value.booleanValue());
                case LocalDate value -> table.add(value);
                case Instant value -> table.add(value);
                case Enum<?> value -> table.add(value.name());
                case Object value -> table.add((String) value);
            };
        }
    }

    private static void put(@Nullable Object[] values, int row, Table table, Binding binding) {
        Object value = binding.mayBeEmpty() && table.isEmpty(binding.name) ? null : field(table, binding);
        values[row] = binding.isOptional ? Optional.ofNullable(value) : value;
    }

    private static Object field(Table table, Binding binding) {
        String name = binding.name;
        return switch (binding.kind) {
            case INT -> Integer.valueOf(table.integer(name, Integer.MIN_VALUE, Integer.MAX_VALUE));
            case LONG -> Long.valueOf(table.longInteger(name));
            case DOUBLE -> Double.valueOf(table.number(name));
            case FLOAT -> Float.valueOf(table.floatNumber(name));
            case BOOL -> Boolean.valueOf(table.bool(name));
            case TEXT -> table.text(name);
            case DECIMAL -> table.decimal(name);
            case DATE -> table.date(name);
            case INSTANT -> table.instant(name);
            case ENUM -> constant(table, binding);
        };
    }

    private static Object constant(Table table, Binding binding) {
        Object constant = RecordTypes.constant(binding.type, table.trimmed(binding.name));
        if (constant == null) {
            throw table.mustBe(binding.name, RecordTypes.choices(binding.type));
        }
        return constant;
    }

    private static Column column(Class<?> type, Binding binding) {
        String name = binding.name;
        return switch (binding.kind) {
            case INT -> Column.int32(name);
            case LONG -> Column.int64(name);
            case DOUBLE -> Column.float64(name);
            case FLOAT -> Column.float32(name);
            case BOOL -> Column.bool(name);
            case TEXT, ENUM -> Column.text(name);
            case DATE -> Column.date(name);
            case INSTANT -> Column.timestamp(name);
            case DECIMAL ->
                throw new IllegalArgumentException(type.getSimpleName() + "." + name
                        + " is a BigDecimal, whose digits a table must know; give write a Column for each component");
        };
    }

    private static RecordLayout layout(Class<?> type) {
        RecordLayout layout = RecordLayout.of(type);
        if (layout == null || layout.components.length == 0) {
            throw new IllegalArgumentException(
                    type.getSimpleName() + " can't be a table's row; use a record with a component for each column");
        }
        return layout;
    }

    private static Binding[] bindings(Class<?> type) {
        return Arrays.stream(layout(type).components).map(RecordTables::binding).toArray(Binding[]::new);
    }

    private static Binding binding(RecordComponent component) {
        Class<?> type = component.getGenericType() instanceof ParameterizedType generic
                        && generic.getRawType() == Optional.class
                        && generic.getActualTypeArguments()[0] instanceof Class<?> content
                ? content
                : component.getType();
        for (Kind kind : Kind.values()) {
            if (kind == Kind.ENUM ? type.isEnum() : type == kind.plain || type == kind.boxed) {
                return new Binding(component.getName(), kind, type, component.getType() == Optional.class);
            }
        }
        throw new IllegalArgumentException(component.getDeclaringRecord().getSimpleName() + "." + component.getName()
                + " is a " + component.getType().getSimpleName()
                + ", which no column holds; use int, long, float, double,"
                + " boolean, String, BigDecimal, LocalDate, Instant, an enum, or an Optional of one");
    }
}
