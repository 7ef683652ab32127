package idem.verifier.runtime;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/** Builds copies of records without running the program's constructors, which may validate, count or throw. */
public final class Records {
    /** The type of the last parameter of a raw constructor. No program can name it, so none can clash or call it. */
    public enum Raw {
        /** The argument that selects the raw constructor. */
        FIELDS_ONLY
    }

    private Records() {}

    /** {@return a handle that takes the components in order and only sets the fields} */
    public static MethodHandle rawConstructor(Class<?> record) {
        RecordComponent[] components = record.getRecordComponents();
        Class<?>[] types = new Class<?>[components.length + 1];
        Arrays.setAll(types, i -> i < components.length ? components[i].getType() : Raw.class);
        try {
            for (Constructor<?> constructor : record.getDeclaredConstructors()) {
                if (Arrays.equals(constructor.getParameterTypes(), types)) {
                    return MethodHandles.insertArguments(handle(constructor), components.length, Raw.FIELDS_ONLY);
                }
            }
            // The API's own records are not rewritten, and their constructors only set fields.
            return handle(record.getDeclaredConstructor(Arrays.copyOf(types, components.length)));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("can't construct the record " + record.getName(), e);
        }
    }

    private static MethodHandle handle(Constructor<?> constructor) throws IllegalAccessException {
        constructor.setAccessible(true);
        return MethodHandles.lookup().unreflectConstructor(constructor);
    }
}
