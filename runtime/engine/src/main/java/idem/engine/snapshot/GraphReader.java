package idem.engine.snapshot;

import static java.lang.invoke.MethodType.methodType;

import idem.verifier.heap.HashTables;
import idem.verifier.heap.Layout.Slot;
import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the graphs of one image. It makes each object when first met, and fills it in when its turn comes. */
final class GraphReader {
    private final StaticObjects statics;
    private final ImageReader image;
    private final StreamReader in;
    private final boolean isFiltered;
    private final SharedArrays sharedArrays = new SharedArrays();

    /** Null stands for a class of externals. */
    private final List<@Nullable Shape> classes = new ArrayList<>();

    private final Map<Class<?>, Object[]> enumConstants = new HashMap<>();
    private final RecentStrings strings = new RecentStrings();
    private final List<Object> met = new ArrayList<>();

    /** For each object met, its shape if a body is to follow. */
    private final List<@Nullable Shape> bodies = new ArrayList<>();

    /** The number of the object whose body is being read. */
    private int current;

    private boolean isPastRoot;
    private boolean abandoned;
    private boolean anyConstants;

    GraphReader(StaticObjects statics, ImageReader image, StreamReader in, boolean isFiltered) {
        this.statics = statics;
        this.image = image;
        this.in = in;
        this.isFiltered = isFiltered;
    }

    @Nullable
    Object read(Externals externals) {
        current = 0;
        isPastRoot = false;
        abandoned = false;
        Object root = readOutsideAField(externals);
        isPastRoot = true;
        List<Object> hashTables = new ArrayList<>();
        for (; current < met.size() && !abandoned; current++) {
            Shape shape = bodies.get(current);
            if (shape != null) {
                readBody(met.get(current), shape, externals);
                if (shape.isHashTable) {
                    hashTables.add(met.get(current));
                }
            }
        }
        if (isFiltered) {
            sharedArrays.checkTables();
        }
        if (root != null && !abandoned && !hashTables.isEmpty()) {
            root = HashTables.repair(hashTables, met, root);
        }
        met.clear();
        bodies.clear();
        return root;
    }

    /** Follows {@link GraphWriter#forgetClasses}. */
    void forgetClasses() {
        classes.clear();
        strings.clear();
        anyConstants = false;
    }

    /** Says whether the writer gave the last graph up, so that what was read of it is of no use. */
    boolean wasAbandoned() {
        return abandoned;
    }

    private void readBody(Object object, Shape shape, Externals externals) {
        if (shape.kind == Kind.REFERENCE_ARRAY) {
            @Nullable Object[] elements = (Object[]) object;
            for (int i = 0; i < elements.length; i++) {
                elements[i] = readOutsideAField(externals);
            }
            return;
        }
        if (shape.isLinkedTable) {
            while (readReference(externals) != null) {
                // The nodes are only met here; their fields link them.
            }
        }
        shape.readPrimitives(object, in);
        if (isFiltered) {
            readFilteredReferences(object, shape, externals);
            return;
        }
        for (long offset : shape.referenceOffsets) {
            RawFields.putReference(object, offset, readReference(externals));
        }
    }

    private void readFilteredReferences(Object object, Shape shape, Externals externals) {
        for (Slot slot : shape.references) {
            Object value = readReference(externals);
            ImageFilter.checkField(slot, value);
            sharedArrays.note(slot.field(), value);
            RawFields.putReference(object, slot.offset(), value);
        }
        ImageFilter.checkObject(object);
    }

    private @Nullable Object readOutsideAField(Externals externals) {
        Object value = readReference(externals);
        if (isFiltered) {
            sharedArrays.note(null, value);
        }
        return value;
    }

    private @Nullable Object readReference(Externals externals) {
        if (abandoned) {
            return null;
        }
        long tag = in.readCount();
        int number = (int) (tag >>> Tag.BITS);
        return switch ((int) tag & Tag.MASK) {
            case Tag.CONSTANT -> {
                abandoned = number == Tag.ABANDONED;
                if (abandoned && isFiltered) {
                    throw new ImageFilter.Rejected("a graph that is cut short");
                }
                yield number < Tag.FIRST_STATIC ? null : readConstant(number - Tag.FIRST_STATIC);
            }
            case Tag.FROM_START -> met.get(number);
            case Tag.FROM_HERE -> met.get(current + (number % 2 == 0 ? number / 2 : -(number + 1) / 2));
            default -> readNew(readClass(number), externals);
        };
    }

    private Object readNew(@Nullable Shape shape, Externals externals) {
        Object object = shape == null ? externals.read(image) : readHead(shape);
        Kind kind = shape == null ? null : shape.kind;
        if (kind != Kind.BOX) {
            met.add(object);
            bodies.add(kind == Kind.FIELDS || kind == Kind.REFERENCE_ARRAY ? shape : null);
        }
        return object;
    }

    private Object readHead(Shape shape) {
        return switch (shape.kind) {
            case FIELDS -> RawFields.allocate(shape.type);
            case REFERENCE_ARRAY -> Array.newInstance(shape.type.componentType(), in.readLength());
            case PRIMITIVE_ARRAY -> readPrimitiveArray(shape.type.componentType());
            case BOX -> shape.readBox(in);
            case STRING -> strings.read(in);
            case ENUM -> readEnum(shape.type);
            case CLASS -> readClassObject();
            case LOCALE -> Locales.read(in);
            case ZONE -> ZoneId.of(in.readString());
            case CURRENCY -> Currency.getInstance(in.readString());
            case CACHE -> shape.type == SoftReference.class ? new SoftReference<>(null) : new WeakReference<>(null);
            case CHARSET -> readCharset(shape.type);
            case BOUND_TO_JVM -> throw ImageException.misread("no image holds a " + shape.type.getName());
        };
    }

    private Object readPrimitiveArray(Class<?> elementType) {
        Object array = Array.newInstance(elementType, in.readLength());
        long sizeBytes = ArrayBytes.size(array);
        if (SmallArrays.includes(sizeBytes)) {
            SmallArrays.read(array, (int) sizeBytes, in);
        } else {
            in.readArray(array, sizeBytes);
        }
        return array;
    }

    /** Some decoders and encoders have helpers whose charsets the JDK does not register. */
    private Object readCharset(Class<?> type) {
        Charset named = Charset.forName(in.readString(), null);
        try {
            return named != null && named.getClass() == type
                    ? named
                    : RawFields.trustedLookup()
                            .findConstructor(type, methodType(void.class))
                            .invoke();
        } catch (Throwable e) {
            throw JdkInternals.failed(type.getName(), e);
        }
    }

    private Object readEnum(Class<?> type) {
        return enumConstants
                .computeIfAbsent(type.isEnum() ? type : type.getSuperclass(), GraphReader::constantsOf)[
                in.readLength()];
    }

    /** Reads the constants' own fields, since a checked program keeps {@code values()} only if it can reach it. */
    @SuppressWarnings("EnumOrdinal") // Both sides run the same program and JDK.
    private static Object[] constantsOf(Class<?> type) {
        List<Object> constants = new ArrayList<>();
        try {
            Lookup lookup = JdkInternals.lookupIn(type);
            lookup.ensureInitialized(type);
            for (Field field : type.getDeclaredFields()) {
                if (field.isEnumConstant()) {
                    constants.add(RawFields.getStatic(field));
                }
            }
        } catch (IllegalAccessException e) {
            throw JdkInternals.failed(type.getName(), e);
        }
        Object[] byOrdinal = new Object[constants.size()];
        for (Object constant : constants) {
            byOrdinal[((Enum<?>) constant).ordinal()] = constant;
        }
        return byOrdinal;
    }

    private Object readConstant(int number) {
        if (!anyConstants && in.readCount() != statics.size()) {
            throw new ImageException("the image was written when static fields held other objects;"
                    + " read it with the same program and JDK");
        }
        anyConstants = true;
        Object constant = statics.get(number);
        if (isFiltered && statics.isSentinel(number)) {
            sharedArrays.checkConstant(isPastRoot ? met.get(current) : null, constant);
        }
        return constant;
    }

    private @Nullable Shape readClass(int number) {
        if (number == classes.size()) {
            classes.add(image.readBoolean() ? null : readShape());
        }
        return classes.get(number);
    }

    private Shape readShape() {
        Shape shape = Shape.named(readClassName(), in.readNumber(), statics.loader());
        if (isFiltered) {
            ImageFilter.checkClass(shape.type);
        }
        return shape;
    }

    /** A program can get instances from a class only if it is an enum. */
    private Class<?> readClassObject() {
        Class<?> type = ClassNames.find(readClassName(), statics.loader());
        if (isFiltered && type.isEnum()) {
            ImageFilter.checkClass(type);
        }
        return type;
    }

    private String readClassName() {
        String name = in.readString();
        if (isFiltered) {
            ImageFilter.checkName(name);
        }
        return name;
    }
}
