package idem.cluster.node;

import idem.engine.wire.Paged;
import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes what codecs write, with a line for each field, kind and constant. Those without a number are in the order in which they count. */
final class RecordShapes {
    final List<String> found = new ArrayList<>();

    /** Why the types could not be stored. */
    final List<String> faults = new ArrayList<>();

    private final Set<Class<?>> seen = new HashSet<>();

    /** Describes the codecs in the fields of a source file's classes. */
    void describeCodecsIn(Path source) throws ClassNotFoundException {
        String name = source.toString().replaceAll(".*/main/java/|\\.java$", "").replace('/', '.');
        for (Class<?> type :
                Class.forName(name, false, getClass().getClassLoader()).getNestMembers()) {
            Stream.of(type.getDeclaredFields())
                    .filter(field -> field.getType() == RecordCodec.class)
                    .forEach(field -> describe(field.getGenericType()));
        }
    }

    static List<Path> sourcesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.toString().endsWith(".java") && !file.endsWith("package-info.java"))
                    .sorted()
                    .toList();
        }
    }

    /** Returns a type's short name, and notes the members of it and of its parts. */
    String describe(Type type) {
        if (type instanceof ParameterizedType generic) {
            return describe(generic.getRawType())
                    + Stream.of(generic.getActualTypeArguments())
                            .map(this::describe)
                            .collect(Collectors.joining(", ", "<", ">"));
        }
        Class<?> plain = (Class<?>) type;
        String name = plain.getTypeName().replaceFirst(".*\\.", "").replace('$', '.');
        if (!seen.add(plain)) {
            return name;
        }
        if (plain.isEnum()) {
            Stream.of(plain.getFields()).filter(Field::isEnumConstant).forEach(one -> note(name, one, one.getName()));
        } else if (plain.isRecord()) {
            if (plain.isAnnotationPresent(Paged.class)) {
                describe(plain.getAnnotation(Paged.class).page());
            }
            for (RecordComponent field : plain.getRecordComponents()) {
                note(name, field, field.getName() + ": " + describe(field.getGenericType()));
                if (field.getAnnotatedType().isAnnotationPresent(Nullable.class) && canBeEmpty(field.getType())) {
                    faults.add(name + "." + field.getName() + " can't be null, since it is read as empty when absent");
                }
            }
        } else if (plain.isSealed() && !plain.getName().startsWith("java.")) {
            RecordCodec.kindsOf(plain).forEach(kind -> note(name, kind, describe(kind)));
        }
        return name;
    }

    private void note(String owner, AnnotatedElement member, String meaning) {
        Tag tag = member.getAnnotation(Tag.class);
        if (tag == null) {
            faults.add(owner + " needs a @Tag on " + meaning);
            found.add(owner + " - " + meaning);
        } else {
            found.add(owner + " " + tag.value() + " " + meaning);
        }
    }

    private static boolean canBeEmpty(Class<?> type) {
        return type == String.class
                || type.isArray()
                || Collection.class.isAssignableFrom(type)
                || Map.class.isAssignableFrom(type);
    }
}
