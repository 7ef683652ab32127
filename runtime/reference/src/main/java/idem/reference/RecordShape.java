package idem.reference;

import idem.verifier.runtime.Records;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes records of one class apart and puts them together, without running their accessors or constructors. */
record RecordShape(List<Field> components, MethodHandle constructor) {
    private static final ClassValue<RecordShape> SHAPES = new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
            List<Field> fields = Arrays.stream(type.getRecordComponents())
                    .map(RecordShape::fieldOf)
                    .toList();
            return new RecordShape(
                    fields,
                    Records.rawConstructor(type)
                            .asFixedArity()
                            .asSpreader(Object[].class, fields.size())
                            .asType(MethodType.methodType(Object.class, Object[].class)));
        }
    };

    static RecordShape of(Class<?> type) {
        return SHAPES.get(type);
    }

    static @Nullable Object read(Field component, Record record) {
        try {
            return component.get(record);
        } catch (IllegalAccessException e) {
            throw new LinkageError("can't read " + component, e);
        }
    }

    Object build(@Nullable Object[] values) {
        try {
            return (Object) constructor.invokeExact(values);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new LinkageError("can't rebuild a record of " + components, e);
        }
    }

    private static Field fieldOf(RecordComponent component) {
        try {
            Field field = component.getDeclaringRecord().getDeclaredField(component.getName());
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new LinkageError("no field holds " + component, e);
        }
    }
}
