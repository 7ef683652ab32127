package idem.verifier.heap;

import idem.verifier.runtime.StaticField;
import idem.verifier.runtime.StaticField.Place;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends a program's initialization. It groups the static and enum fields that are assigned later or lead to something
 * changeable, and turns their accesses towards each active object's own copy. What the initializers left in those fields
 * is from then on only copied. Groups are numbered by their first field, and so alike in every process.
 */
final class StaticGroups {
    /** One value of a field: its only one, or that of the enum's constant with this ordinal. */
    private record Root(Field field, int ordinal, @Nullable Object value) {}

    private final Map<String, Field> notes = new HashMap<>();
    private final Map<Object, Integer> numbers = new HashMap<>();
    private final List<List<@Nullable Object>> groups = new ArrayList<>();

    private StaticGroups(Class<?> notesClass) {
        for (Field note : notesClass.getDeclaredFields()) {
            notes.put(note.getName(), note);
        }
    }

    /** Takes the class of {@link FieldNote}s, and the program's own classes, initialized and in the order of their names. */
    static void install(Class<?> notesClass, List<Class<?>> classes, Predicate<Object> isSentinel) {
        new StaticGroups(notesClass).install(classes, isSentinel);
    }

    private void install(List<Class<?>> classes, Predicate<Object> isSentinel) {
        List<Root> roots = new ArrayList<>();
        for (Class<?> type : classes) {
            for (Field field : Layout.fieldsByName(type)) {
                if (has(FieldNote.REDIRECTED, field)) {
                    addRoots(field, roots);
                }
            }
        }
        Map<Field, Boolean> readOnly = new HashMap<>();
        Sharing sharing =
                new Sharing(isSentinel, field -> readOnly.computeIfAbsent(field, _ -> has(FieldNote.READ_ONLY, field)));
        roots.forEach(root -> sharing.addRoot(root.field, root.value));
        sharing.solve();

        Map<Field, @Nullable Place[]> places = new LinkedHashMap<>();
        for (Root root : roots) {
            Object group = sharing.groupOf(root.value);
            if (group != null || has(FieldNote.ASSIGNED, root.field)) {
                places.computeIfAbsent(root.field, StaticGroups::noPlaces)[root.ordinal] =
                        place(group == null ? new Object() : group, root.value);
            }
        }
        IntFunction<@Nullable Object[]> copier = copier(groups, sharing.shared(), isSentinel);
        places.forEach((field, own) -> redirect(field, new StaticField(own, groups.size(), copier)));
    }

    private boolean has(FieldNote note, Field field) {
        return notes.containsKey(note.about(field));
    }

    private Place place(Object group, @Nullable Object value) {
        int number = numbers.computeIfAbsent(group, _ -> groups.size());
        if (number == groups.size()) {
            groups.add(new ArrayList<>());
        }
        groups.get(number).add(value);
        return new Place(number, groups.get(number).size() - 1);
    }

    private void redirect(Field field, StaticField own) {
        try {
            Objects.requireNonNull(notes.get(FieldNote.REDIRECTED.about(field))).set(null, own);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("the notes on a program's fields are not public", e);
        }
    }

    private static IntFunction<@Nullable Object[]> copier(
            List<List<@Nullable Object>> groups, Set<Object> shared, Predicate<Object> isSentinel) {
        Predicate<Object> kept = object -> object instanceof Enum
                || Nature.of(object.getClass()) == Nature.OPAQUE
                || shared.contains(object)
                || isSentinel.test(object);
        return group -> (Object[]) new DeepCopy(groups.get(group).toArray(), kept).result();
    }

    @SuppressWarnings("EnumOrdinal")
    private static void addRoots(Field field, List<Root> roots) {
        if (Modifier.isStatic(field.getModifiers())) {
            roots.add(new Root(field, 0, valueOf(field, null)));
            return;
        }
        for (Enum<?> constant : constantsAround(field)) {
            if (field.getDeclaringClass().isInstance(constant)) {
                roots.add(new Root(field, constant.ordinal(), valueOf(field, constant)));
            }
        }
    }

    private static @Nullable Place[] noPlaces(Field field) {
        return new Place
                [Modifier.isStatic(field.getModifiers())
                        ? 1
                        : constantsAround(field).size()];
    }

    /** The field may be declared in the body of one constant. */
    private static List<Enum<?>> constantsAround(Field field) {
        Class<?> type = field.getDeclaringClass();
        while (type.getSuperclass() != Enum.class) {
            type = type.getSuperclass();
        }
        List<Enum<?>> constants = new ArrayList<>();
        for (Field constant : Layout.fieldsByName(type)) {
            if (constant.isEnumConstant()) {
                constants.add((Enum<?>) Objects.requireNonNull(RawFields.getStatic(constant)));
            }
        }
        return constants;
    }

    private static @Nullable Object valueOf(Field field, @Nullable Object holder) {
        try {
            field.setAccessible(true);
            return field.get(holder);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("can't read " + field, e);
        }
    }
}
