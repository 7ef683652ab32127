package idem.verifier.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A set or map that {@link KeyOrder} does not know travels as a hash table, so each of the JDK's needs a reason why it may. */
class KeyOrderTest {
    /** These find their keys by {@code equals}, and take no new ones. */
    private static final String FIXED =
            "Collections\\$(Empty|Singleton)(Map|Set)|ImmutableCollections\\$(Map1|MapN|Set12|SetN)";

    /** A program gets a {@link StableMap} or a {@link StableSet} instead, with views of their own. */
    private static final String REPLACED = "(Linked)?Hash(Map|Set)(\\$.*)?";

    private static final String NOT_ALLOWED =
            "Collections\\$(Checked|Synchronized).*|(Hashtable|IdentityHashMap|Properties|WeakHashMap)(\\$.*)?|ImmutableCollections\\$StableMap.*";

    /** An entry is not a value. */
    private static final String OF_ENTRIES =
            ".*EntrySet(View)?|ImmutableCollections\\$MapN\\$1|ReverseOrderSortedMapView\\$(3|Submap\\$2)";

    @Test
    void everySetAndMapOfTheJdkIsKnownOrHasNoOrderToKeep() throws IOException, ClassNotFoundException {
        List<String> unknown = new ArrayList<>();
        try (Stream<Path> files = Files.list(Path.of(URI.create("jrt:/java.base/java/util")))) {
            for (Path file :
                    files.filter(file -> file.toString().endsWith(".class")).toList()) {
                String name = String.valueOf(file.getFileName()).replace(".class", "");
                Class<?> type = Class.forName("java.util." + name, false, null);
                if ((Set.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
                        && !Modifier.isAbstract(type.getModifiers())
                        && !KeyOrder.knows(type)) {
                    unknown.add(name);
                }
            }
        }

        assertThat(unknown).contains("Collections$EmptySet");
        assertThat(unknown)
                .filteredOn(name ->
                        Stream.of(FIXED, REPLACED, NOT_ALLOWED, OF_ENTRIES).noneMatch(name::matches))
                .isEmpty();
    }
}
