package idem.verifier.wiring;

import idem.api.Future;
import idem.verifier.heap.Layout;
import idem.verifier.heap.Nature;
import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.runtime.Identified;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the constants against their fields' generic types. The rule on static state takes a {@code List<String>} for
 * one that leads to nothing mutable, which an unchecked cast can make untrue.
 */
final class Pollution {
    private Pollution() {}

    static void refuse(StaticObjects statics, Findings findings) {
        statics.programFields().forEach(field -> judge(field, RawFields.getStatic(field), findings));
        statics.forEachReachable((_, object) -> {
            if (object instanceof Identified) {
                for (Layout.Slot slot : Layout.of(object.getClass()).references()) {
                    judge(slot.field(), RawFields.getReference(object, slot.offset()), findings);
                }
            }
        });
    }

    private static void judge(Field field, @Nullable Object value, Findings findings) {
        if (!fits(value, field.getGenericType())) {
            findings.refuse(
                    RefusalCode.STATIC_STATE,
                    field.getDeclaringClass().getName(),
                    "the constant in " + field.getName() + " holds an object that its type does not allow",
                    "declare the field with the type of what it holds, and remove the unchecked cast");
        }
    }

    private static boolean fits(@Nullable Object value, Type type) {
        return value == null
                || Nature.of(value.getClass()) == Nature.ATOM
                || switch (type) {
                    case Class<?> plain -> plain.isInstance(value);
                    case WildcardType wildcard -> fits(value, wildcard.getUpperBounds()[0]);
                    case GenericArrayType array ->
                        value instanceof Object[] elements
                                && allFit(Arrays.stream(elements), array.getGenericComponentType());
                    case ParameterizedType generic -> fits(value, generic.getRawType()) && contentsFit(value, generic);
                    default -> true;
                };
    }

    /** The program's own containers are judged through their fields, and never asked for their contents. */
    private static boolean contentsFit(Object container, ParameterizedType generic) {
        List<Type> arguments = List.of(generic.getActualTypeArguments());
        if (container instanceof Identified) {
            return true;
        }
        return switch (container) {
            case Collection<?> elements -> allFit(elements.stream(), arguments.getFirst());
            case Optional<?> optional -> allFit(optional.stream(), arguments.getFirst());
            case Future<?> future -> fits(future.get(), arguments.getFirst());
            case AtomicReference<?> reference -> fits(reference.get(), arguments.getFirst());
            case Map<?, ?> map -> map.entrySet().stream().allMatch(entry -> contentsFit(entry, generic));
            case Map.Entry<?, ?> entry ->
                fits(entry.getKey(), arguments.getFirst()) && fits(entry.getValue(), arguments.getLast());
            default -> true;
        };
    }

    private static boolean allFit(Stream<?> elements, Type type) {
        return elements.allMatch(element -> fits(element, type));
    }
}
