package idem.api.spi;

import java.lang.reflect.Array;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes and constructs a program's records. Only {@link idem.api.data} may call it. A <em>type</em> is an array of a class and
 * then the types of its arguments or its elements, since a checkpoint can hold that, and nothing of {@code java.lang.reflect}.
 */
public final class RecordTypes {
    private RecordTypes() {}

    /** {@return the type for a class} */
    public static Object[] of(Class<?> type) {
        return describe(type);
    }

    /** {@return the names of a record's components} */
    public static String[] names(Class<?> record) {
        return Arrays.stream(layout(record).components)
                .map(RecordComponent::getName)
                .toArray(String[]::new);
    }

    /** {@return the type of one of them} */
    public static Object[] typeOf(Class<?> record, int component) {
        return describe(layout(record).components[component].getGenericType());
    }

    /** {@return a record that its class's own constructor has made} */
    public static Object construct(Class<?> record, @Nullable Object[] components) {
        return layout(record).make(components, true);
    }

    /** {@return an enum's constant of just this name, or else the only one whose name differs in capitals, or else null} */
    public static @Nullable Object constant(Class<?> enumeration, String name) {
        Enum<?> alike = null;
        int alikes = 0;
        for (Enum<?> constant : (Enum<?>[]) enumeration.getEnumConstants()) {
            if (constant.name().equals(name)) {
                return constant;
            } else if (constant.name().equalsIgnoreCase(name)) {
                alike = constant;
                alikes++;
            }
        }
        return alikes == 1 ? alike : null;
    }

    /** {@return the words for what such a name must be} */
    public static String choices(Class<?> enumeration) {
        return Arrays.stream((Enum<?>[]) enumeration.getEnumConstants())
                .map(Enum::name)
                .collect(Collectors.joining(", ", "one of ", ""));
    }

    /** {@return an array of a class, which may be a primitive one, with these elements} */
    public static Object arrayOf(Class<?> element, @Nullable Object[] elements) {
        Object array = Array.newInstance(element, elements.length);
        for (int at = 0; at < elements.length; at++) {
            Array.set(array, at, elements[at]);
        }
        return array;
    }

    private static Object[] describe(Type type) {
        return switch (type) {
            case Class<?> array when array.isArray() -> new Object[] {array, describe(array.componentType())};
            case Class<?> plain -> new Object[] {plain};
            case GenericArrayType array -> {
                Object[] element = describe(array.getGenericComponentType());
                yield new Object[] {((Class<?>) element[0]).arrayType(), element};
            }
            case ParameterizedType generic ->
                Stream.<Object>concat(
                                Stream.of(generic.getRawType()),
                                Arrays.stream(generic.getActualTypeArguments()).map(RecordTypes::describe))
                        .toArray();
            case WildcardType wildcard -> describe(wildcard.getUpperBounds()[0]);
            default ->
                throw new IllegalArgumentException(
                        "nothing says what " + type.getTypeName() + " stands for; use a record without type variables");
        };
    }

    private static RecordLayout layout(Class<?> record) {
        RecordLayout layout = RecordLayout.of(record);
        if (layout == null) {
            throw new IllegalArgumentException(record.getSimpleName() + " is not one of the program's records");
        }
        return layout;
    }
}
