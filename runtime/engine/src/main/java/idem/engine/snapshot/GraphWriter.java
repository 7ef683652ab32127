package idem.engine.snapshot;

import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import idem.verifier.runtime.StableMap;
import java.lang.reflect.Array;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.Currency;
import java.util.IdentityHashMap;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Writes the graphs of one image, breadth first, in the form that {@link Tag} describes. */
final class GraphWriter {
    private final StaticObjects statics;
    private final ImageWriter image;
    private final StreamWriter out;
    private final IdentityHashMap<Class<?>, ImageClass> classes = new IdentityHashMap<>();
    private final Identities met = new Identities();
    private final SmallArrays smallArrays = new SmallArrays();
    private final RecentStrings strings = new RecentStrings();
    /** The numbers of the externals among those. */
    private final BitSet bodiless = new BitSet();
    /** Stands for the class of any shared object. */
    private final ImageClass sharedClass = new ImageClass(Shape.of(Object.class), true, false);

    /** The number of the object whose body is being written. */
    private int current;

    /** How many more references this graph may have. Below zero, it has been abandoned. */
    private long referencesLeft;

    private int classesWritten;
    private boolean anyConstants;

    /** A class as this image has met it. */
    private static final class ImageClass {
        final Shape shape;
        final boolean external;
        final boolean hasConstants;
        int number = -1;

        ImageClass(Shape shape, boolean external, boolean hasConstants) {
            this.shape = shape;
            this.external = external;
            this.hasConstants = hasConstants;
        }
    }

    GraphWriter(StaticObjects statics, ImageWriter image, StreamWriter out) {
        this.statics = statics;
        this.image = image;
        this.out = out;
    }

    /** Writes a graph, or abandons it if it turns out to have more than {@code mostReferences}. */
    void write(@Nullable Object root, Externals externals, long mostReferences) {
        if (met.count() > 0) {
            throw new IllegalStateException("a graph was begun inside another, or after one that failed");
        }
        current = 0;
        referencesLeft = mostReferences;
        writeReference(root, externals);
        for (; current < met.count() && !wasAbandoned(); current++) {
            if (!bodiless.get(current)) {
                writeBody(met.get(current), externals);
            }
        }
        met.clear();
        bodiless.clear();
    }

    /** Has each class and string written in full when it is next met. */
    void forgetClasses() {
        if (classesWritten > 0) {
            classes.values().forEach(type -> type.number = -1);
            sharedClass.number = -1;
        }
        classesWritten = 0;
        strings.clear();
        anyConstants = false;
    }

    boolean wasAbandoned() {
        return referencesLeft < 0;
    }

    private void writeBody(Object object, Externals externals) {
        Shape shape = classOf(object, externals).shape;
        if (shape.kind == Kind.FIELDS) {
            if (shape.isThrowable) {
                Throwables.materialize((Throwable) object);
            }
            if (shape.isLinkedTable) {
                StableMap.forEachNode((StableMap<?, ?>) object, node -> writeReference(node, externals));
                writeReference(null, externals);
            }
            shape.writePrimitives(object, out);
            for (long offset : shape.referenceOffsets) {
                writeReference(RawFields.getReference(object, offset), externals);
            }
        } else if (shape.kind == Kind.REFERENCE_ARRAY) {
            for (Object element : (Object[]) object) {
                writeReference(element, externals);
            }
        }
    }

    private void writeReference(@Nullable Object object, Externals externals) {
        if (--referencesLeft < 0) {
            if (referencesLeft == -1) {
                writeTag(Tag.CONSTANT, Tag.ABANDONED);
            }
            return;
        }
        if (object == null) {
            writeTag(Tag.CONSTANT, Tag.NULL);
            return;
        }
        ImageClass type = classOf(object, externals);
        int constant = type.hasConstants ? statics.numberOf(object) : -1;
        if (constant >= 0) {
            writeConstant(constant);
            return;
        }
        int number = type.shape.kind == Kind.BOX ? -1 : met.findOrAdd(object, current);
        if (number < 0) {
            writeNew(object, type, externals);
        } else if (number < current / 2) {
            writeTag(Tag.FROM_START, number);
        } else {
            writeTag(Tag.FROM_HERE, number < current ? 2L * (current - number) - 1 : 2L * (number - current));
        }
    }

    private void writeNew(Object object, ImageClass type, Externals externals) {
        if (type.external || externals.isShared(object)) {
            bodiless.set(met.count() - 1);
            writeClass(type.external ? type : sharedClass);
            externals.write(object, image);
        } else {
            writeClass(type);
            writeHead(object, type.shape);
        }
    }

    @SuppressWarnings("EnumOrdinal") // Both sides run the same program and JDK.
    private void writeHead(Object object, Shape shape) {
        switch (shape.kind) {
            case FIELDS, CACHE -> {}
            case REFERENCE_ARRAY -> out.writeCount(((Object[]) object).length);
            case PRIMITIVE_ARRAY -> writePrimitiveArray(object);
            case BOX -> shape.writePrimitives(object, out);
            case STRING -> strings.write((String) object, out);
            case ENUM -> out.writeCount(((Enum<?>) object).ordinal());
            case CLASS -> out.writeString(ClassNames.nameOf((Class<?>) object));
            case LOCALE -> Locales.write((Locale) object, out);
            case ZONE -> out.writeString(((ZoneId) object).getId());
            case CURRENCY -> out.writeString(((Currency) object).getCurrencyCode());
            case CHARSET -> out.writeString(((Charset) object).name());
            case BOUND_TO_JVM ->
                throw new ImageException("a checkpoint met a " + shape.type.getName() + ", which can't leave this JVM;"
                        + " keep it out of the object's state");
        }
    }

    private void writePrimitiveArray(Object array) {
        out.writeCount(Array.getLength(array));
        long sizeBytes = ArrayBytes.size(array);
        if (SmallArrays.includes(sizeBytes)) {
            smallArrays.write(array, (int) sizeBytes, out);
        } else {
            out.writeArray(array, 0, sizeBytes);
        }
    }

    private void writeConstant(int number) {
        writeTag(Tag.CONSTANT, (long) Tag.FIRST_STATIC + number);
        if (!anyConstants) {
            anyConstants = true;
            out.writeCount(statics.size());
        }
    }

    private void writeClass(ImageClass type) {
        if (type.number >= 0) {
            writeTag(Tag.NEW, type.number);
            return;
        }
        type.number = classesWritten++;
        writeTag(Tag.NEW, type.number);
        image.writeBoolean(type.external);
        if (!type.external) {
            out.writeString(ClassNames.nameOf(type.shape.type));
            out.writeNumber(type.shape.fingerprint);
        }
    }

    private void writeTag(int tag, long number) {
        out.writeCount(number << Tag.BITS | tag);
    }

    private ImageClass classOf(Object object, Externals externals) {
        Class<?> type = object.getClass();
        ImageClass known = classes.get(type);
        if (known == null) {
            boolean external = externals.isExternal(type);
            Shape shape = Shape.of(external ? Object.class : type);
            known = new ImageClass(shape, external, !external && shape.kind.isCopied() && statics.includesAny(type));
            classes.put(type, known);
        }
        return known;
    }
}
