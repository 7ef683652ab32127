package idem.verifier.runtime;

import idem.api.spi.NamedFuture;
import idem.api.spi.Ready;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The text that a program sees for an object. It is the JDK's, except where that would show an address. */
public final class Texts {
    private static final Set<String> SELF_DESCRIBING = Set.of(
            "java.io.StringWriter",
            "java.lang.Class",
            "java.nio.ByteOrder",
            "java.util.BitSet",
            "java.util.Currency",
            "java.util.DoubleSummaryStatistics",
            "java.util.HexFormat",
            "java.util.IntSummaryStatistics",
            "java.util.LongSummaryStatistics",
            "java.util.StringJoiner",
            "java.util.concurrent.atomic.AtomicBoolean",
            "java.util.regex.Pattern");

    private Texts() {}

    /** Replaces {@code toString}. */
    public static String textOf(Object object) {
        return object instanceof String || object instanceof Identified ? object.toString() : byContent(object);
    }

    /** Replaces {@code String.valueOf}. */
    public static String of(@Nullable Object object) {
        return object == null ? "null" : textOf(object);
    }

    /** Replaces {@code Objects.toString}. */
    public static String of(@Nullable Object object, String ifNull) {
        return object == null ? ifNull : textOf(object);
    }

    /** {@return the detail of an {@code AssertionError}, which takes an exception for its cause too} */
    public static Object unlessThrown(@Nullable Object detail) {
        return detail instanceof Throwable ? detail : of(detail);
    }

    /** Replaces {@code Arrays.toString}. */
    public static String ofAll(@Nullable Object @Nullable [] objects) {
        return objects == null ? "null" : listed(Arrays.asList(objects));
    }

    /** Replaces {@code Arrays.deepToString}. */
    public static String deep(@Nullable Object @Nullable [] objects) {
        return objects == null ? "null" : deep(objects, Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    private static String deep(@Nullable Object[] objects, Set<Object> enclosing) {
        if (!enclosing.add(objects)) {
            return "[...]";
        }
        StringJoiner text = new StringJoiner(", ", "[", "]");
        for (Object element : objects) {
            if (element instanceof Object[] nested) {
                text.add(deep(nested, enclosing));
            } else if (element != null && element.getClass().isArray()) {
                String wrapped = Arrays.deepToString(new Object[] {element});
                text.add(wrapped.substring(1, wrapped.length() - 1));
            } else {
                text.add(of(element));
            }
        }
        enclosing.remove(objects);
        return text.toString();
    }

    /** Replaces a {@code toString} of the JDK's, also where a program's collection inherits it. */
    public static String byContent(Object object) {
        return switch (object) {
            case Collection<?> collection -> listed(collection);
            case Map<?, ?> map -> mapped(map);
            case Map.Entry<?, ?> entry -> of(entry.getKey()) + "=" + of(entry.getValue());
            case Optional<?> optional -> optional.isEmpty() ? "Optional.empty" : "Optional[" + of(optional.get()) + "]";
            case AtomicReference<?> reference -> of(reference.get());
            case ByteArrayOutputStream bytes -> bytes.toString(StandardCharsets.UTF_8);
            case Ready<?> ready -> "future of " + of(ready.value());
            default ->
                isLeftToTheJdk(object.getClass())
                        ? Objects.toString(object)
                        : Identities.classOf(object).getName() + "@1";
        };
    }

    /** {@return whether the class's own {@code toString} is used} */
    public static boolean isLeftToTheJdk(Class<?> type) {
        return CharSequence.class.isAssignableFrom(type)
                || Number.class.isAssignableFrom(type)
                || Enum.class.isAssignableFrom(type)
                || Throwable.class.isAssignableFrom(type)
                || NamedFuture.class.isAssignableFrom(type)
                || Identities.holdsPlainValues(type)
                || SELF_DESCRIBING.contains(type.getName());
    }

    private static String listed(Collection<?> elements) {
        StringJoiner text = new StringJoiner(", ", "[", "]");
        for (Object element : elements) {
            text.add(Identities.same(element, elements) ? "(this Collection)" : of(element));
        }
        return text.toString();
    }

    private static String mapped(Map<?, ?> map) {
        StringJoiner text = new StringJoiner(", ", "{", "}");
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            Object value = entry.getValue();
            text.add(of(entry.getKey()) + "=" + (Identities.same(value, map) ? "(this Map)" : of(value)));
        }
        return text.toString();
    }
}
