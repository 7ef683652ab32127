package idem.engine.calls;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import idem.verifier.runtime.Records;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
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
    private volatile @Nullable Components components;
    private volatile Object @Nullable [] constants;

    /** The tags are {@link Primitives#tagOf} each field's type. */
    private record Components(long[] offsets, int[] tags, MethodHandle fromArray) {}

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

    /** Returns {@link Primitives#tagOf} the type of each of a record's components. */
    int[] componentTags() {
        return components().tags;
    }

    void writeComponents(Object record, Values values, WordWriter out, int depth) {
        Components known = components();
        for (int i = 0; i < known.tags.length; i++) {
            long offset = known.offsets[i];
            switch (known.tags[i]) {
                case Values.BOOLEAN, Values.BYTE -> out.putInt(RawFields.getByte(record, offset));
                case Values.SHORT -> out.putInt(RawFields.getShort(record, offset));
                case Values.CHAR -> out.putInt(Short.toUnsignedInt(RawFields.getShort(record, offset)));
                case Values.INT -> out.putInt(RawFields.getInt(record, offset));
                case Values.LONG -> out.putLong(RawFields.getLong(record, offset));
                case Values.FLOAT -> out.putFloat(Float.intBitsToFloat(RawFields.getInt(record, offset)));
                case Values.DOUBLE -> out.putDouble(Double.longBitsToDouble(RawFields.getLong(record, offset)));
                default -> values.write(RawFields.getReference(record, offset), out, depth);
            }
        }
    }

    Object readRecord(Values values, WordReader in) {
        Components known = components();
        @Nullable Object[] arguments = new Object[known.tags.length];
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = known.tags[i] == 0 ? values.read(in) : Primitives.read(known.tags[i], in);
        }
        try {
            return (Object) known.fromArray.invokeExact(arguments);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new LinkageError("can't rebuild a " + type.getName(), e);
        }
    }

    private Components components() {
        Components known = components;
        if (known == null) {
            known = examine();
            components = known;
        }
        return known;
    }

    private Components examine() {
        RecordComponent[] declared = type.getRecordComponents();
        long[] offsets = new long[declared.length];
        int[] tags = new int[declared.length];
        for (int i = 0; i < tags.length; i++) {
            offsets[i] = Layout.of(type).offsetOf(declared[i].getName());
            tags[i] = Primitives.tagOf(declared[i].getType());
        }
        MethodHandle fromArray = Records.rawConstructor(type)
                .asType(MethodType.genericMethodType(tags.length))
                .asSpreader(Object[].class, tags.length);
        return new Components(offsets, tags, fromArray);
    }
}
