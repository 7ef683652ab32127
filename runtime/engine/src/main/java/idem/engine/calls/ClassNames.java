package idem.engine.calls;

import idem.api.spi.TableValues;
import idem.verifier.graph.ValueTypes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleReader;
import java.lang.module.ResolvedModule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds a class by the hash of its name. The receiver may never have met the class, and a hash can't be undone, so
 * this tries every name that a value's class can have, likeliest first.
 */
final class ClassNames {
    private static final int MAX_DIMENSIONS = 255;

    private final ClassLoader loader;
    private final Set<String> programClasses;

    ClassNames(ClassLoader loader, Collection<String> programClasses) {
        this.loader = loader;
        this.programClasses = new HashSet<>(programClasses);
    }

    static long hash(String name) {
        int length = name.length();
        int[] words = new int[1 + Math.ceilDiv(length, 2)];
        words[0] = length;
        for (int i = 0; i < length; i++) {
            words[1 + i / 2] |= name.charAt(i) << (16 * (i & 1));
        }
        return Fold.words(0, words, 0, words.length);
    }

    boolean isProgramClass(Class<?> type) {
        return programClasses.contains(type.getName());
    }

    boolean isKnownEnum(Class<?> type) {
        return type.isEnum()
                && (isProgramClass(type)
                        || (type.getModule() == Object.class.getModule()
                                && type.getName().startsWith("java.")));
    }

    boolean canBeElement(Class<?> type) {
        Class<?> named = Generated.innermost(type);
        return named.isPrimitive()
                || isKnownEnum(named)
                || isProgramClass(named)
                || Primitives.BOXES.contains(named)
                || ValueTypes.ELEMENT_TYPES.contains(named)
                || TableValues.contains(named);
    }

    Class<?> find(long hash) {
        List<String> likely = new ArrayList<>(programClasses);
        likely.addAll(TableValues.NAMES);
        for (List<Class<?>> types : List.of(ValueTypes.ELEMENT_TYPES, Primitives.BOXES)) {
            for (Class<?> type : types) {
                likely.add(type.getName());
            }
        }
        return search(hash, likely, 0, 3)
                .or(() -> search(
                                hash,
                                Stream.concat(likely.stream(), jdkClasses()).toList(),
                                0,
                                MAX_DIMENSIONS)
                        .filter(this::canBeElement))
                .orElseThrow(() -> new IllegalStateException("a value names an unknown class, with hash " + hash));
    }

    private Optional<Class<?>> search(long hash, List<String> names, int dimensions, int maxDimensions) {
        String brackets = "[".repeat(dimensions);
        List<String> candidates = new ArrayList<>();
        for (String name : names) {
            candidates.add(dimensions == 0 ? name : brackets + "L" + name + ";");
        }
        for (int i = 0; dimensions > 0 && i < Primitives.TYPES.size(); i++) {
            candidates.add(brackets + Primitives.TYPES.get(i).descriptorString());
        }
        for (String candidate : candidates) {
            if (hash(candidate) == hash) {
                try {
                    return Optional.of(Class.forName(candidate, false, loader));
                } catch (ClassNotFoundException e) {
                    throw new IllegalStateException("a value's class " + candidate + " can't be loaded", e);
                }
            }
        }
        return dimensions == maxDimensions ? Optional.empty() : search(hash, names, dimensions + 1, maxDimensions);
    }

    /** Lists the base module, for the sake of its enums. */
    private static Stream<String> jdkClasses() {
        ResolvedModule base =
                ModuleLayer.boot().configuration().findModule("java.base").orElseThrow();
        try (ModuleReader reader = base.reference().open();
                Stream<String> files = reader.list()) {
            return files
                    .filter(file -> file.startsWith("java/") && file.endsWith(".class"))
                    .map(file -> file.substring(0, file.lastIndexOf('.')).replace('/', '.'))
                    .toList()
                    .stream();
        } catch (IOException e) {
            throw new UncheckedIOException("can't list the JDK's classes", e);
        }
    }
}
