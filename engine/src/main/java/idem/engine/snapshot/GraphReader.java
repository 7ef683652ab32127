package idem.engine.snapshot;

import idem.verifier.heap.Raw;
import java.lang.reflect.Array;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the graphs of one image. It makes each object when first met, and fills it in when its turn comes. */
final class GraphReader {
    private final ClassLoader programLoader;
    private final ImageReader image;
    private final StreamReader in;

    /** Null stands for a class of externals. */
    private final List<@Nullable Shape> classes = new ArrayList<>();

    private final List<Object> constants = new ArrayList<>();
    private final List<Object> met = new ArrayList<>();

    /** For each object met, its shape if a body is to follow. */
    private final List<@Nullable Shape> bodies = new ArrayList<>();

    GraphReader(ClassLoader programLoader, ImageReader image, StreamReader in) {
        this.programLoader = programLoader;
        this.image = image;
        this.in = in;
    }

    @Nullable
    Object read(Externals externals) {
        Object root = readReference(externals);
        List<Object> hashTables = new ArrayList<>();
        for (int next = 0; next < met.size(); next++) {
            Shape shape = bodies.get(next);
            if (shape != null) {
                readBody(met.get(next), shape, externals);
                if (shape.isHashTable) {
                    hashTables.add(met.get(next));
                }
            }
        }
        if (!hashTables.isEmpty()) {
            root = HashTables.repair(hashTables, met, bodies, root);
        }
        met.clear();
        bodies.clear();
        return root;
    }

    private void readBody(Object object, Shape shape, Externals externals) {
        if (shape.kind == Kind.REFERENCE_ARRAY) {
            @Nullable Object[] elements = (Object[]) object;
            for (int i = 0; i < elements.length; i++) {
                elements[i] = readReference(externals);
            }
            return;
        }
        shape.readPrimitives(object, in);
        for (long offset : shape.referenceOffsets) {
            Raw.putReference(object, offset, readReference(externals));
        }
    }

    private @Nullable Object readReference(Externals externals) {
        long tag = in.readCount();
        int number = (int) (tag >>> Tag.BITS);
        return switch ((int) tag & Tag.MASK) {
            case Tag.CONSTANT -> number == 0 ? null : readConstant(number - 1);
            case Tag.FROM_START -> met.get(number);
            case Tag.FROM_HERE -> met.get(met.size() - number);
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
            case FIELDS -> Raw.allocate(shape.type);
            case REFERENCE_ARRAY -> Array.newInstance(shape.type.componentType(), in.readLength());
            case PRIMITIVE_ARRAY -> {
                int length = in.readLength();
                Object array = Array.newInstance(shape.type.componentType(), length);
                in.readArray(array, (long) length * shape.elementBytes);
                yield array;
            }
            case BOX -> shape.readBox(in);
            case STRING -> in.readString();
            case ENUM -> enumConstant(shape.type, in.readString());
            case CLASS -> ClassNames.find(in.readString(), programLoader);
            case LOCALE -> Locales.read(in);
            case CHARSET -> Charset.forName(in.readString());
            case BOUND_TO_JVM -> throw ImageException.misread("no image holds a " + shape.type.getName());
        };
    }

    /** Reads the constant's own field, since {@code valueOf} would run the program's {@code values()}. */
    private static Object enumConstant(Class<?> type, String name) {
        return JdkInternals.staticValue(type.isEnum() ? type : type.getSuperclass(), name);
    }

    private Object readConstant(int number) {
        if (number == constants.size()) {
            constants.add(ConstantNames.of(programLoader).find(in.readString()));
        }
        return constants.get(number);
    }

    private @Nullable Shape readClass(int number) {
        if (number == classes.size()) {
            classes.add(image.readBoolean() ? null : readShape());
        }
        return classes.get(number);
    }

    private Shape readShape() {
        Shape shape = Shape.of(ClassNames.find(in.readString(), programLoader));
        if (in.readNumber() != shape.fingerprint) {
            throw new ImageException("the image was written when " + shape.type.getName() + " had other fields;"
                    + " read it with the same program and JDK");
        }
        return shape;
    }
}
