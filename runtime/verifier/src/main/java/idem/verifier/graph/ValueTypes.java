package idem.verifier.graph;

import idem.api.Future;
import idem.api.Sender;
import idem.verifier.ProgramLoader;
import idem.verifier.classes.ApiLibrary;
import idem.verifier.heap.Nature;
import idem.verifier.runtime.JdkValue;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Decides whether every instance of a type is a value. A generic class is judged once, supposing that its type variables
 * stand for values, and each use of it must then supply values. So recursive types need no special care.
 */
public final class ValueTypes {
    /** Beside primitives, boxes, enums and a program's own types, these are what an array of copies can be made of. */
    public static final List<Class<?>> ELEMENT_TYPES = Stream.concat(
                    JdkValue.TYPES.stream(),
                    Stream.of(
                            ZoneOffset.class,
                            EnumSet.class,
                            EnumMap.class,
                            Object.class,
                            Number.class,
                            Comparable.class,
                            CharSequence.class,
                            Record.class,
                            Enum.class,
                            String.class,
                            BigInteger.class,
                            BigDecimal.class,
                            LocalDate.class,
                            Instant.class,
                            UUID.class,
                            Collection.class,
                            List.class,
                            ArrayList.class,
                            Set.class,
                            HashSet.class,
                            LinkedHashSet.class,
                            Map.class,
                            HashMap.class,
                            LinkedHashMap.class,
                            Optional.class,
                            Future.class,
                            Sender.class))
            .toList();

    private static final Set<Class<?>> DATES_AND_IDS = Set.of(LocalDate.class, Instant.class, UUID.class);
    private static final Set<Class<?>> CONTAINERS =
            Set.of(List.class, Set.class, Map.class, EnumSet.class, EnumMap.class, Optional.class, Future.class);

    private final Map<TypeVariable<?>, Type> bindings;

    /** Whether erased types may be left to the executors. What a lambda captures has no others. */
    private final boolean allowsErased;

    private final Set<Type> entered = new HashSet<>();

    /**
     * The reason why a type is not a value's.
     *
     * @param path from the type that was asked about down to the culprit
     */
    record Flaw(Type culprit, List<String> path) {
        Flaw under(String step) {
            List<String> longer = new ArrayList<>(path);
            longer.addFirst(step);
            return new Flaw(culprit, longer);
        }
    }

    private ValueTypes(Map<TypeVariable<?>, Type> bindings, boolean allowsErased) {
        this.bindings = bindings;
        this.allowsErased = allowsErased;
    }

    /** Tells whether {@code type} is a value with no parts. */
    public static boolean isScalar(Class<?> type) {
        return type.isPrimitive()
                || type == Void.class
                || Nature.SCALARS.contains(type)
                || DATES_AND_IDS.contains(type)
                || JdkValue.covers(type)
                || (Enum.class.isAssignableFrom(type) && type != Enum.class);
    }

    /** Judges {@code type}, in which an interface's type variables stand for what {@code bindings} says. */
    static Optional<Flaw> flawOf(Type type, Map<TypeVariable<?>, Type> bindings) {
        return new ValueTypes(bindings, false).judge(type);
    }

    /** Judges a class whose type arguments the compiler has erased. The executors check those as values travel. */
    static Optional<Flaw> flawOfErased(Class<?> type) {
        return new ValueTypes(Map.of(), true).judgeErased(type);
    }

    private Optional<Flaw> judgeErased(Class<?> type) {
        return type.isArray() ? judgeErased(type.getComponentType()) : judgeBody(type);
    }

    private Optional<Flaw> judge(Type type) {
        return switch (type) {
            case Class<?> array when array.isArray() -> judge(array.getComponentType());
            case Class<?> raw when raw.getTypeParameters().length > 0 -> flaw(raw);
            case Class<?> plain -> judgeBody(plain);
            case GenericArrayType array -> judge(array.getGenericComponentType());
            case WildcardType wildcard -> judge(wildcard.getUpperBounds()[0]);
            case ParameterizedType generic ->
                judgeBody((Class<?>) generic.getRawType()).or(() -> judgeAll(generic.getActualTypeArguments()));
            case TypeVariable<?> variable -> judgeVariable(variable);
            default -> flaw(type);
        };
    }

    private Optional<Flaw> judgeVariable(TypeVariable<?> variable) {
        boolean supposed = variable.getGenericDeclaration() instanceof Class<?> owner && entered.contains(owner);
        if (supposed || !entered.add(variable)) {
            return Optional.empty();
        }
        Type meaning = bindings.getOrDefault(variable, variable.getBounds()[0]);
        return meaning == Object.class ? flaw(variable) : judge(meaning);
    }

    private Optional<Flaw> judgeBody(Class<?> type) {
        if (isScalar(type) || CONTAINERS.contains(type) || !entered.add(type)) {
            return Optional.empty();
        }
        if (allowsErased && ApiLibrary.isTravellingFunction(type.getName().replace('.', '/'))) {
            return judgeImplementations(type);
        }
        if (type.isRecord()) {
            for (RecordComponent component : type.getRecordComponents()) {
                Optional<Flaw> flaw = allowsErased && type.isSynthetic()
                        ? judgeErased(component.getType())
                        : judge(component.getGenericType());
                if (flaw.isPresent()) {
                    return flaw.map(found -> found.under(type.getSimpleName() + "." + component.getName() + " is a "
                            + component.getGenericType().getTypeName()));
                }
            }
            return Optional.empty();
        }
        if (!type.isInterface() || !type.isSealed()) {
            return flaw(type);
        }
        for (Class<?> permitted : type.getPermittedSubclasses()) {
            Optional<Flaw> flaw = judgeBody(permitted).or(() -> judgeOwnVariables(permitted, type));
            if (flaw.isPresent()) {
                return flaw.map(found -> found.under(type.getSimpleName() + " permits " + permitted.getName()));
            }
        }
        return Optional.empty();
    }

    /** The interface is open, but the program is not, so all its functions of that type can be judged. */
    private Optional<Flaw> judgeImplementations(Class<?> function) {
        return ((ProgramLoader) function.getClassLoader())
                .programClasses()
                .filter(type -> function.isAssignableFrom(type)
                        && !Modifier.isAbstract(type.getModifiers())
                        && !ApiLibrary.contains(type.getName()))
                .flatMap(type -> judgeBody(type).stream())
                .findFirst();
    }

    /** A variable that a permitted class does not pass up to its sealed interface could stand for anything. */
    private Optional<Flaw> judgeOwnVariables(Class<?> permitted, Class<?> sealed) {
        for (TypeVariable<?> variable : permitted.getTypeParameters()) {
            boolean passedUp = false;
            for (Type parent : permitted.getGenericInterfaces()) {
                passedUp |= parent instanceof ParameterizedType generic
                        && generic.getRawType() == sealed
                        && mentions(generic, variable);
            }
            if (!passedUp && judge(variable.getBounds()[0]).isPresent()) {
                return flaw(variable);
            }
        }
        return Optional.empty();
    }

    private static boolean mentions(Type type, TypeVariable<?> variable) {
        return switch (type) {
            case ParameterizedType generic ->
                List.of(generic.getActualTypeArguments()).stream().anyMatch(argument -> mentions(argument, variable));
            case GenericArrayType array -> mentions(array.getGenericComponentType(), variable);
            default -> type.equals(variable);
        };
    }

    private Optional<Flaw> judgeAll(Type[] types) {
        return List.of(types).stream().flatMap(type -> judge(type).stream()).findFirst();
    }

    private static Optional<Flaw> flaw(Type culprit) {
        return Optional.of(new Flaw(culprit, List.of()));
    }
}
