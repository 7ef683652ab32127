package idem.engine.calls;

import idem.verifier.runtime.Records;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/**
 * A class that values name: an enum, a record, or the elements of an array. A record is read from its fields and rebuilt
 * without its constructor, so copying one runs none of the program's code.
 */
final class ValueClass {
    private final Class<?> type;
    private final long hash;

    // Found on first use, since being an array's element type must not initialize a class. A race only repeats work.
    private volatile @Nullable Layout layout;
    private volatile Object @Nullable [] constants;

    /** The tags are {@link Primitives#tagOf} each field's type. */
    private record Layout(Field[] fields, int[] tags, MethodHandle fromArray) {}

    ValueClass(Class<?> type) {
        this.type = type;
        this.hash = ClassNames.hash(type.getName());
    }

    Class<?> type() {
        return type;
    }

    long hash() {
        return hash;
    }

    Object constant(int ordinal) {
        Object[] known = constants;
        if (known == null) {
            known = type.getEnumConstants();
            constants = known;
        }
        return known[ordinal];
    }

    void writeComponents(Object record, Values values, WordWriter out, int depth) {
        Layout known = layout();
        for (int i = 0; i < known.fields.length; i++) {
            Object component;
            try {
                component = known.fields[i].get(record);
            } catch (IllegalAccessException e) {
                throw new LinkageError("can't read " + known.fields[i], e);
            }
            if (known.tags[i] == 0) {
                values.write(component, out, depth);
            } else {
                Primitives.write(known.tags[i], component, out);
            }
        }
    }

    Object readRecord(Values values, WordReader in) {
        Layout known = layout();
        @Nullable Object[] components = new Object[known.tags.length];
        for (int i = 0; i < components.length; i++) {
            components[i] = known.tags[i] == 0 ? values.read(in) : Primitives.read(known.tags[i], in);
        }
        try {
            return (Object) known.fromArray.invokeExact(components);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new LinkageError("can't rebuild a " + type.getName(), e);
        }
    }

    private Layout layout() {
        Layout known = layout;
        if (known == null) {
            known = examine();
            layout = known;
        }
        return known;
    }

    private Layout examine() {
        RecordComponent[] components = type.getRecordComponents();
        Field[] fields = new Field[components.length];
        int[] tags = new int[components.length];
        for (int i = 0; i < fields.length; i++) {
            try {
                fields[i] = type.getDeclaredField(components[i].getName());
            } catch (NoSuchFieldException e) {
                throw new LinkageError(type.getName() + " has no field for " + components[i], e);
            }
            fields[i].setAccessible(true);
            tags[i] = Primitives.tagOf(fields[i].getType());
        }
        MethodHandle fromArray = Records.rawConstructor(type)
                .asType(MethodType.genericMethodType(fields.length))
                .asSpreader(Object[].class, fields.length);
        return new Layout(fields, tags, fromArray);
    }
}
