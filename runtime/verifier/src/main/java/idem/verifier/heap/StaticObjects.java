package idem.verifier.heap;

import idem.verifier.runtime.Constants;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the objects that static fields lead to, so that a copy or a snapshot can keep their identity. Code compares
 * against them with {@code ==}: a {@code HashSet} with its marker value, a program with its own constants.
 *
 * <p>The numbers are the same in every JVM that loads the same program, provided that the index is made before any of
 * the program's other code runs. All that the program's fields reach is numbered. Of the JDK's fields, only the
 * objects that they hold directly are, since what lies deeper may be a cache. Immutable once made.
 */
public final class StaticObjects {
    private final List<@Nullable Object> objects = new ArrayList<>();
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
    private final List<Field> programFields = new ArrayList<>();
    private final Set<Class<?>> types = new HashSet<>();
    private final ClassLoader loader;
    private int sentinelNumbers;

    private StaticObjects(ClassLoader loader) {
        this.loader = loader;
    }

    /**
     * Initializes the program's classes through {@link Constants#initialize}, and numbers what their fields then hold.
     * From then on, each active object has its own copy of whatever can change: see {@link StaticGroups}.
     *
     * @param classes the program's class files as the check returned them, by binary name
     * @param loader defines those classes, or further transformed ones
     */
    public static StaticObjects of(SortedMap<String, byte[]> classes, ClassLoader loader) {
        StaticObjects index = new StaticObjects(loader);
        Constants.initialize(loader, classes.keySet());
        List<Class<?>> types = new ArrayList<>();
        Class<?> notes = null;
        try {
            for (String name : classes.keySet()) {
                Class<?> type = Class.forName(name, true, loader);
                if (name.equals(FieldNote.CLASS)) {
                    notes = type;
                } else {
                    types.add(type);
                    listConstantsOf(type);
                    index.programFields.addAll(staticReferences(type));
                }
            }
            for (Class<?> holder : SentinelHolders.of(classes, loader)) {
                listConstantsOf(holder);
                staticReferences(holder).stream()
                        .filter(field -> Modifier.isFinal(field.getModifiers()))
                        .forEach(field -> index.add(RawFields.getStatic(field)));
            }
        } catch (ClassNotFoundException e) {
            throw new IllegalArgumentException("the loader does not define the program's classes", e);
        }
        SentinelHolders.unnamed().forEach(index::add);
        index.sentinelNumbers = index.size();
        Set<Object> sentinels = Collections.newSetFromMap(new IdentityHashMap<>());
        sentinels.addAll(index.numbers.keySet());
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        seen.addAll(sentinels);
        index.walk(seen, (field, object) -> index.add(object));
        if (notes != null) {
            StaticGroups.install(notes, types, sentinels::contains);
        }
        return index;
    }

    /** Returns the loader that defines the program's classes. */
    public ClassLoader loader() {
        return loader;
    }

    /** Returns how many numbers are in use. */
    public int size() {
        return objects.size();
    }

    /** Says whether any numbered object is of exactly this class. If not, there is no need to ask for its number. */
    public boolean includesAny(Class<?> type) {
        return types.contains(type);
    }

    /** Returns the number of {@code object}, or -1 if no static field leads to it. An atom may have none even so. */
    public int numberOf(Object object) {
        return numbers.getOrDefault(object, -1);
    }

    /** Says whether a number is that of a constant outside the program, which every run in this JVM shares. */
    public boolean isSentinel(int number) {
        return number < sentinelNumbers;
    }

    /** Returns the object that has {@code number} here, and so its twin in any other JVM. */
    public Object get(int number) {
        Object object = objects.get(number);
        if (object == null) {
            throw new IllegalArgumentException("no static object has the number " + number);
        }
        return object;
    }

    /** Visits each object that the program's static fields lead to now, with the first field that leads to it. */
    public void forEachReachable(BiConsumer<Field, Object> visitor) {
        walk(Collections.newSetFromMap(new IdentityHashMap<>()), visitor);
    }

    /** Returns what the program's static fields hold. */
    public @Nullable Object[] roots() {
        return programFields.stream().map(RawFields::getStatic).toArray();
    }

    /** Null and repeated objects use up a number too, so that one field's content can't shift the next's number. */
    private void add(@Nullable Object object) {
        if (object != null) {
            numbers.putIfAbsent(object, objects.size());
            types.add(object.getClass());
        }
        objects.add(object);
    }

    private void walk(Set<Object> seen, BiConsumer<Field, Object> visitor) {
        Deque<Object> pending = new ArrayDeque<>();
        for (Field field : programFields) {
            offer(RawFields.getStatic(field), seen, pending);
            while (!pending.isEmpty()) {
                Object object = pending.remove();
                visitor.accept(field, object);
                if (object instanceof Map<?, ?> map && FrozenInJdk.keepsViews(map)) {
                    // A map makes its views when first asked, and keeps them. They are constants too.
                    var _ = List.of(map.keySet(), map.values(), map.entrySet());
                }
                if (object instanceof Object[] elements) {
                    for (Object element : elements) {
                        offer(element, seen, pending);
                    }
                } else if (!object.getClass().isArray() && Nature.of(object.getClass()) == Nature.PLAIN) {
                    for (Layout.Slot slot : Layout.of(object.getClass()).references()) {
                        if (!variesByProcess(slot.field())) {
                            offer(RawFields.getReference(object, slot.offset()), seen, pending);
                        }
                    }
                }
            }
        }
    }

    /**
     * Zones, formatters and number formats lead to caches that the whole process fills. A digest makes its working array
     * only until the JIT has compiled it. A backtrace, and the trace made from it, are their thread's.
     */
    static boolean variesByProcess(Field field) {
        Class<?> owner = field.getDeclaringClass();
        return (owner.getName().startsWith("java.time.") && !owner.isHidden())
                || owner.getName().startsWith("java.text.")
                || owner.getName().startsWith("sun.security.provider.")
                || (owner == Throwable.class
                        && (Modifier.isTransient(field.getModifiers())
                                || field.getName().equals("stackTrace")));
    }

    private static void offer(@Nullable Object object, Set<Object> seen, Deque<Object> pending) {
        boolean bigNumber = object instanceof BigDecimal || object instanceof BigInteger;
        if (object != null && (bigNumber || Nature.of(object.getClass()) != Nature.ATOM) && seen.add(object)) {
            pending.add(object);
        }
    }

    /** The JDK lists an enum's constants at their first use, and if the stack runs out just then, takes it for no enum. */
    private static void listConstantsOf(Class<?> type) {
        var _ = type.getEnumConstants();
    }

    private static List<Field> staticReferences(Class<?> type) {
        List<Field> fields = new ArrayList<>();
        for (Field field : Layout.fieldsByName(type)) {
            if (Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
                fields.add(field);
            }
        }
        return fields;
    }
}
