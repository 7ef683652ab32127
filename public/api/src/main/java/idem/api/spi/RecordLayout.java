package idem.api.spi;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves records of one class to and from an array for each component. That is an array of primitives or an {@code Object[]}.
 * Each way is one composed method handle, which the JIT compiles as it would code that was written for the class.
 */
final class RecordLayout {
    /** Ends the parameters of the constructor that the check adds to a program's records, which only sets the fields. */
    private static final String RAW_MARKER = "idem.verifier.runtime.Records$Raw";

    private static final Set<Class<?>> WHOLE_TYPES = Set.of(
            String.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            Boolean.class,
            BigDecimal.class,
            LocalDate.class,
            Instant.class);

    private static final ClassValue<Optional<RecordLayout>> LAYOUTS = new ClassValue<>() {
        @Override
        protected Optional<RecordLayout> computeValue(Class<?> type) {
            return Arrays.stream(type.isRecord() ? type.getDeclaredConstructors() : new Constructor<?>[0])
                    .filter(constructor -> Arrays.stream(constructor.getParameterTypes())
                            .anyMatch(parameter -> parameter.getName().equals(RAW_MARKER)))
                    .findAny()
                    .map(raw -> new RecordLayout(type, raw));
        }
    };

    final RecordComponent[] components;

    /** The numbers of the components whose types allow for {@link Parts}. Without any, a record can't change. */
    final int[] withParts;

    private final Field[] fields;
    private final Class<?>[] elements;
    private final MethodHandle store;
    private final MethodHandle copy;
    private final MethodHandle construct;

    private RecordLayout(Class<?> type, Constructor<?> raw) {
        components = type.getRecordComponents();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        withParts = IntStream.range(0, types.length)
                .filter(at -> !types[at].isPrimitive() && !types[at].isEnum() && !WHOLE_TYPES.contains(types[at]))
                .toArray();
        fields = new Field[types.length];
        elements = Arrays.stream(types)
                .map(each -> each.isPrimitive() ? each : Object.class)
                .toArray(Class<?>[]::new);
        try {
            for (int at = 0; at < fields.length; at++) {
                fields[at] = type.getDeclaredField(components[at].getName());
                fields[at].setAccessible(true);
            }
            store = storer();
            copy = builder(MethodHandles.insertArguments(handle(raw), types.length, (Object) null));
            construct = builder(handle(type.getDeclaredConstructor(types)));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("can't take apart the record " + type.getName(), e);
        }
    }

    /** {@return the layout of one of the program's records, and null for any other class} */
    static @Nullable RecordLayout of(Class<?> type) {
        return LAYOUTS.get(type).orElse(null);
    }

    Object[] newArrays(int rows) {
        Object[] arrays = new Object[elements.length];
        Arrays.setAll(arrays, at -> Array.newInstance(elements[at], rows));
        return arrays;
    }

    /** Reads one field of a record, and boxes it. */
    @Nullable
    Object get(Object record, int component) {
        try {
            return fields[component].get(record);
        } catch (IllegalAccessException e) {
            throw new LinkageError(
                    "can't take apart the record " + record.getClass().getName(), e);
        }
    }

    /** Reads the records' fields, and calls none of their accessors. */
    Object[] takeApart(@Nullable Object[] records) {
        Object[] arrays = newArrays(records.length);
        try {
            for (int row = 0; row < records.length; row++) {
                store.invokeExact(arrays, row, records[row]);
            }
        } catch (Throwable thrown) {
            throw RecordLayout.<RuntimeException>rethrow(thrown);
        }
        return arrays;
    }

    /** @param areNew whether to run the program's constructor, which a copy must not run a second time */
    @Nullable
    Object[] putTogether(Object[] arrays, int rows, boolean areNew) {
        MethodHandle builder = areNew ? construct : copy;
        @Nullable Object[] records = new Object[rows];
        try {
            for (int row = 0; row < rows; row++) {
                records[row] = (Object) builder.invokeExact(arrays, row);
            }
        } catch (Throwable thrown) {
            throw RecordLayout.<RuntimeException>rethrow(thrown);
        }
        return records;
    }

    /** Does the same for one record, whose components are boxed. */
    Object make(@Nullable Object[] values, boolean isNew) {
        Object[] arrays = newArrays(1);
        for (int at = 0; at < arrays.length; at++) {
            Array.set(arrays[at], 0, values[at]);
        }
        return Objects.requireNonNull(putTogether(arrays, 1, isNew)[0]);
    }

    /** Returns a handle of {@code (arrays, row, record)}. */
    private MethodHandle storer() throws ReflectiveOperationException {
        MethodHandle all = MethodHandles.empty(methodType(void.class, Object[].class, int.class, Object.class));
        for (int at = 0; at < components.length; at++) {
            MethodHandle getter =
                    MethodHandles.lookup().unreflectGetter(fields[at]).asType(methodType(elements[at], Object.class));
            MethodHandle setter = MethodHandles.arrayElementSetter(elements[at].arrayType());
            all = MethodHandles.foldArguments(all, MethodHandles.filterArguments(setter, 0, array(at), null, getter));
        }
        return all;
    }

    /** Returns a handle of {@code (arrays, row)}. Each step takes one parameter away, so a wide record stays within the JVM's limit. */
    private MethodHandle builder(MethodHandle constructor) {
        MethodHandle builder = MethodHandles.dropArguments(
                constructor.asType(methodType(Object.class, elements)), elements.length, Object[].class, int.class);
        for (int at = elements.length - 1; at >= 0; at--) {
            MethodHandle getter = MethodHandles.arrayElementGetter(elements[at].arrayType());
            builder = MethodHandles.foldArguments(builder, at, MethodHandles.filterArguments(getter, 0, array(at)));
        }
        return builder;
    }

    private MethodHandle array(int component) {
        return MethodHandles.insertArguments(MethodHandles.arrayElementGetter(Object[].class), 1, component)
                .asType(methodType(elements[component].arrayType(), Object[].class));
    }

    private static MethodHandle handle(Constructor<?> constructor) throws IllegalAccessException {
        constructor.setAccessible(true);
        return MethodHandles.lookup().unreflectConstructor(constructor).asFixedArity();
    }

    /** What a program's constructor throws must arrive as it is, also if it is a checked exception from another language. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <T extends Throwable> T rethrow(Throwable thrown) throws T {
        throw (T) thrown;
    }
}
