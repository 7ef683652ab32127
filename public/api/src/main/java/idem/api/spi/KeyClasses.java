package idem.api.spi;

import java.lang.reflect.Array;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lists the classes of some keys, to find two datasets whose keys can never be equal. Only {@link idem.api.data} may call it. Java
 * infers a common type for any two, and checks no further inside a list, an {@code Optional} or a generic record.
 */
public final class KeyClasses {
    private static final int MOST_MEMBERS = 16;
    private static final int MOST_LEVELS = 3;

    /** The numbers of the members that lead here, or nothing for the keys themselves. */
    private final String path;

    private final int level;
    private final Set<List<String>> found;
    private final List<KeyClasses> members = new ArrayList<>();
    private @Nullable Class<?> last;
    private boolean lastIsGeneric;

    private KeyClasses(String path, int level, Set<List<String>> found) {
        this.path = path;
        this.level = level;
        this.found = found;
    }

    /** Tells of the classes in one of {@link Columns}: a place in a key, and the name of a class that is there, and so on in turn. */
    public static String[] in(Object column) {
        Set<List<String>> found = new LinkedHashSet<>();
        new KeyClasses("", 0, found).addColumn(column);
        return found.stream().flatMap(List::stream).toArray(String[]::new);
    }

    private void addColumn(Object column) {
        if (column instanceof List<?> keys) {
            keys.forEach(this::addKey);
        } else if (column instanceof Object[] records) {
            addClass(records[0].getClass().componentType());
            for (int at = 1; lastIsGeneric && at < records.length && at <= MOST_MEMBERS; at++) {
                member(at - 1).addColumn(records[at]);
            }
        } else if (Array.getLength(column) > 0) {
            addKey(Array.get(column, 0));
        }
    }

    private void addKey(@Nullable Object key) {
        if (key != null) {
            addClass(key.getClass());
            if (lastIsGeneric) {
                int at = 0;
                for (Object member : Parts.membersOf(key, Parts.kindOf(key))) {
                    if (at == MOST_MEMBERS) {
                        break;
                    }
                    member(at++).addKey(member);
                }
            }
        }
    }

    private void addClass(Class<?> type) {
        if (type != last) {
            last = type;
            Class<?> family = familyOf(type);
            lastIsGeneric = level < MOST_LEVELS
                    && (family == List.class
                            || family == Optional.class
                            || (family.isRecord() && family.getTypeParameters().length > 0));
            found.add(List.of(path, family.getName()));
        }
    }

    private KeyClasses member(int number) {
        while (members.size() <= number) {
            members.add(new KeyClasses(path + "." + members.size(), level + 1, found));
        }
        return members.get(number);
    }

    /** Keys that are the cases of one of the program's interfaces may well have none in common. */
    private static Class<?> familyOf(Class<?> type) {
        Class<?> declared = type.getSuperclass() != null && type.getSuperclass().isEnum() ? type.getSuperclass() : type;
        for (Class<?> collection : List.of(List.class, Set.class, Map.class)) {
            if (collection.isAssignableFrom(type)) {
                return collection;
            }
        }
        ClassLoader loader = declared.getClassLoader();
        boolean isACase = loader != null
                && Arrays.stream(declared.getInterfaces())
                        .anyMatch(each -> loader.equals(each.getClassLoader())
                                && !each.getName().startsWith("idem.api."));
        return isACase ? Record.class : ZoneId.class.isAssignableFrom(type) ? ZoneId.class : declared;
    }
}
