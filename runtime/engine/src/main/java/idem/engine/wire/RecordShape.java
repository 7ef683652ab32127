package idem.engine.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** A record: its components in order. It is rebuilt by its canonical constructor, whose checks therefore apply. */
final class RecordShape implements Shape {
    private static final int MAX_DEPTH = 100;

    private final Constructor<?> constructor;
    private final Method[] accessors;
    private final Slot[] slots;

    RecordShape(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] types = new Class<?>[components.length];
        accessors = new Method[components.length];
        slots = new Slot[components.length];
        for (int i = 0; i < components.length; i++) {
            types[i] = components[i].getType();
            accessors[i] = components[i].getAccessor();
            accessors[i].setAccessible(true);
            slots[i] = Shapes.slot(components[i].getGenericType());
        }
        try {
            constructor = type.getDeclaredConstructor(types);
        } catch (NoSuchMethodException e) {
            throw new IllegalArgumentException(type + " has no canonical constructor", e);
        }
        constructor.setAccessible(true);
    }

    @Override
    public void write(Object value, ByteSink out, int depth) {
        if (depth == MAX_DEPTH) {
            throw new IllegalArgumentException("records can't be sent nested more than " + MAX_DEPTH + " deep");
        }
        for (int i = 0; i < slots.length; i++) {
            try {
                slots[i].write(accessors[i].invoke(value), out, depth + 1);
            } catch (ReflectiveOperationException e) {
                throw new IllegalArgumentException("can't read " + accessors[i], e);
            }
        }
    }

    @Override
    public Object read(ByteSource in, int depth) {
        if (depth == MAX_DEPTH) {
            throw in.malformed("records are nested more than " + MAX_DEPTH + " deep");
        }
        @Nullable Object[] components = new Object[slots.length];
        for (int i = 0; i < slots.length; i++) {
            components[i] = slots[i].read(in, depth + 1);
        }
        try {
            return constructor.newInstance(components);
        } catch (ReflectiveOperationException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw new MalformedException(constructor.getName() + " refused its components: " + e.getCause(), e);
        }
    }
}
