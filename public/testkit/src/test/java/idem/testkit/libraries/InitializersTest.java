package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nothing that an initializer left half done can be read, and all else can. */
class InitializersTest {
    private static final String REGISTRY = """
            package perils;
            public class Registry {
                public static final java.util.List<Object> ALL = new java.util.ArrayList<>();
                public static int count;
                public static Object add(Object peril) { ALL.add(peril); return peril; }
            }""";
    private static final String EARLIER = """
            package perils;
            public class Earlier {
                public static final java.util.List<Object> VIEW = java.util.Collections.unmodifiableList(Registry.ALL);
            }""";
    private static final String OTHERS = """
            package perils;
            public class Unrelated {
                public static final int[] TABLE = {7};
                public enum Unit { METRE }
                static class Late { static { Registry.add(1); } static void load() {} }
            }""";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static final Object A = Registry.add(Integer.getInteger("w", 2));                      | Registry.ALL
            static final boolean A = Registry.ALL.add(Integer.getInteger("w", 2));                 | Registry.ALL
            static final int A = Registry.count++ + Integer.getInteger("w", 2);                    | Registry.count
            static { Registry.add(1); System.getProperty("w"); Registry.add(2); }                  | Earlier.VIEW
            static { System.getProperty("w"); java.util.List.of(1).forEach(Registry::add); }       | Registry.ALL
            static { System.getProperty("w"); Unrelated.Late.load(); }                             | Registry.ALL
            static { System.nanoTime(); new Runnable() { public void run() { Registry.count = 1; } }.run(); } | Registry.count
            """)
    void whatItWouldHaveChangedCannotBeRead(String initializer, String read) throws Exception {
        assertThat(program(initializer, read).onTheReference()).contains("halted", "can't run in Idem");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static final Object A = new java.util.concurrent.ConcurrentHashMap<>(); static { Registry.add(1); } | Registry.ALL
            static { Registry.add(Unrelated.Unit.values()); System.getProperty("w"); }            | Unrelated.TABLE[0]
            """)
    void whatItLeftWholeCanBeRead(String initializer, String read) throws Exception {
        program(initializer, read).assertRunsAsPlainJava();
    }

    @Test
    void anInitializerThatUsesReflectionMayHaveMeantAnythingSoItsClassCannotBeUsed() throws Exception {
        String initializer =
                "static { try { Class.forName(\"perils.Unrelated$\".concat(\"Late\")); } catch (Exception e) {} }";

        assertThat(program(initializer, "Registry.ALL").onTheReference()).contains("halted", "can't run in Idem");
    }

    @Test
    void anEnumThatItWouldHaveChangedThroughTheJdkStopsTheCheck() throws Exception {
        String initializer = "public enum Kind { WIND; public int weight; }"
                + " static { for (Kind kind : java.util.EnumSet.allOf(Kind.class)) { kind.weight = Integer.getInteger(\"w\", 7); } }";

        assertThatThrownBy(program(initializer, "Flood.Kind.WIND.weight")::check)
                .hasMessageContaining("can't run in Idem");
    }

    private Compiled program(String initializer, String read) throws IOException {
        String flood = "package perils; public class Flood { " + initializer
                + " public static String load() { return \"\"; } }";
        return new Compiled(
                        folder,
                        REGISTRY,
                        EARLIER,
                        OTHERS,
                        flood,
                        Compiled.giving("perils.Flood.load() + perils." + read))
                .withLibrary("perils/");
    }
}
