package idem.testkit.libraries;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corners of the JDK in which Idem's substitutes once gave one answer everywhere, but not Java's. */
class AsInPlainJavaTest {
    private static final String PROGRAM = """
            package model;
            import java.text.MessageFormat;
            import java.time.*;
            import java.util.*;
            import java.util.concurrent.atomic.*;
            public class Main extends idem.corpus.Scenario {
                static class Half extends Number {
                    public int intValue() { return 0; }
                    public long longValue() { return 0; }
                    public float floatValue() { return 0.5f; }
                    public double doubleValue() { return 0.5; }
                }
                TreeMap<Integer, String> tree() { return new TreeMap<>(Map.of(1, "a", 2, "b", 3, "c")); }
                Object attempt() { BODY }
                public Object compute() {
                    try { return attempt(); } catch (RuntimeException e) { return e.getClass().getName(); }
                }
            }""";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "return String.format(\"%tB %<s %tA\", Month.MAY, DayOfWeek.MONDAY);",
                "return MessageFormat.format(\"{0} {1} {2}\", new AtomicInteger(12345), new AtomicLong(54321), new Half());",
                "return MessageFormat.format(\"{0,number,percent} {1,number}\", new Half(), new AtomicInteger(12345));",
                "return MessageFormat.format(\"{0,list} {1,list}\", List.of(1, 2, 3), new String[] {\"a\", \"b\"});",
                "class Zones { static final java.time.format.DateTimeFormatter NAMED = java.time.format.DateTimeFormatter.ofPattern(\"uuuu-MM-dd HH:mm zzzz\", Locale.US); } var own = Zones.NAMED.withLocale(Locale.UK); var text = \"2020-01-02 03:04 Japan Standard Time\"; return ZonedDateTime.parse(text, own) + \" \" + pause(1) + ZonedDateTime.parse(text, Zones.NAMED) + pause(2) + ZonedDateTime.parse(text, own);",
                "Object lock = tree().get(9); synchronized (lock) { return 1; }",
                "record Usd$Cents(int v) {} return new Usd$Cents(1);",
                "return String.format(\"%2$s\", (Object[]) null);",
                "return java.nio.ByteOrder.BIG_ENDIAN + \" \" + HexFormat.of();",
                "try { return \"\".matches(\"(\"); } catch (RuntimeException e) { return e.getClass().getName() + e.toString().substring(0, 50); }",
                "try { var e = new NullPointerException(); e.addSuppressed(new Error()); throw e; } catch (RuntimeException e) { return e.getSuppressed().length; }",
                "var map = new TreeMap<>(tree()) { @Override public boolean containsKey(Object key) { return false; } }; return map.keySet().remove(1);",
                "try { throw new ArrayIndexOutOfBoundsException(\"row 7\"); } catch (RuntimeException e) { return pause(1) + \" \" + e + e.getClass(); }",
                "try { throw new ArrayStoreException(\"text\"); } catch (RuntimeException e) { return e.getMessage(); }",
                "try { throw new ClassCastException(\"class B\") {}; } catch (RuntimeException e) { return e; }",
                "try { throw new ArithmeticException(\"long overflow\"); } catch (RuntimeException e) { return e; }",
                "var own = new NullPointerException(); try { throw own; } catch (RuntimeException e) { return (e == own) + e.toString(); }",
                "try { return Optional.empty().orElseThrow(ArrayIndexOutOfBoundsException::new); } catch (RuntimeException e) { return e; }",
                "return new AssertionError(new IllegalStateException(\"x\")).getCause();",
                "var map = new LinkedHashMap<Integer, String>(4, 1, true); map.putAll(tree()); return map.reversed().equals(map) + \" \" + map;",
                "var map = tree(); var keys = map.descendingKeySet().stream(); map.put(4, \"d\"); return keys.toList();",
                "var set = new TreeSet<Integer>(); var keys = set.descendingSet().stream(); set.add(4); return keys.toList();",
                "var seen = new ArrayList<Integer>(); return tree().descendingKeySet().stream().peek(seen::add).count() + \" \" + seen;",
                "var seen = new ArrayList<Integer>(); return tree().headMap(3).keySet().stream().peek(seen::add).count() + \" \" + seen;",
                "var map = tree(); var keys = map.headMap(9).keySet().stream(); map.put(4, \"d\"); return keys.toList();",
                "return tree().headMap(2).merge(3, \"x\", String::concat);",
                "return tree().headMap(2).merge(3, null, String::concat);",
                "return tree().headMap(2).computeIfAbsent(3, key -> null) + tree().headMap(2).compute(3, (key, old) -> null);",
                "return tree().headMap(2).putIfAbsent(3, \"x\");",
                "try { return String.format(\"%s%%%n %d\", 1, \"x\"); } catch (RuntimeException e) { return e; }",
                "try { return String.format(\"%2$tB %<s %tB\", DayOfWeek.MONDAY, Month.MAY); } catch (RuntimeException e) { return e; }",
                "try { return String.format(\"%s %<05d\", new Half(), 1); } catch (RuntimeException e) { return e; }",
                "var keys = tree().headMap(3).keySet().spliterator(); return keys.characteristics() + \" \" + keys.getComparator() + keys.trySplit();",
                "var set = new TreeSet<Integer>(Comparator.reverseOrder()); set.addAll(List.of(1, 2, 3)); var range = set.headSet(1); return (range.spliterator().getComparator() == set.comparator()) + \" \" + range.stream().sorted().toList();",
                "var keys = tree().headMap(3).keySet().stream().iterator(); return keys.next() + pause(1) + \" \" + keys.next() + keys.hasNext();",
                "var map = new LinkedHashMap<>(tree()); map.reversed().forEach((key, value) -> map.put(key == 1 ? 4 : key, value)); return map;",
                "var map = new LinkedHashMap<>(tree()); map.reversed().replaceAll((key, value) -> key == 1 ? map.remove(3) : value); return map;",
                "var map = tree(); return map.headMap(9).computeIfAbsent(4, key -> map.put(5, \"e\") + \"\");"
            })
    void aProgramGetsJavasAnswer(String body) throws Exception {
        new Compiled(folder, PROGRAM.replace("BODY", body)).assertRunsAsPlainJava();
    }

    /** A call through an interface of the program's may be a send, so each of these may become a loop. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "var own = new ArrayList<>(List.of(1, 2)) { public void forEach(java.util.function.Consumer<? super Integer> a) { reversed().forEach(a); } }; Collections.unmodifiableList(own).forEach(x -> sink.put(x));",
                "Collection<Integer> own = new ArrayList<>() { public java.util.stream.Stream<Integer> stream() { return List.of(List.of(1, 2)).stream().flatMap(List::stream); } }; own.stream().map(x -> x + seen.size()).forEach(x -> sink.put(x));",
                "var list = new ArrayList<>(List.of(1)); list.stream().forEach(x -> { sink.put(x); list.add(2); });",
                "var list = new ArrayList<>(List.of(1)); list.forEach(x -> { sink.put(x); list.clear(); list.add(2); });",
                "var deque = new ArrayDeque<>(List.of(1, 2)); deque.stream().forEach(x -> { sink.put(x); deque.add(9); });",
                "var queue = new PriorityQueue<>(List.of(1, 2)); queue.forEach(x -> { sink.put(1); queue.remove(2); });",
                "var map = tree(); map.forEach((key, value) -> { sink.put(key); map.put(key / 3 + 3, value); });",
                "var map = new LinkedHashMap<>(tree()); map.forEach((key, value) -> { sink.put(key); map.put(4, value); });",
                "var map = new LinkedHashMap<>(tree()); map.keySet().forEach(key -> { sink.put(key); map.remove(2); });"
            })
    void soDoesAForEachThatMaySend(String loop) throws Exception {
        aProgramGetsJavasAnswer(
                "interface Sink { void put(int x); } var seen = new ArrayList<Object>(); Sink sink = seen::add;"
                        + " try { " + loop
                        + " } catch (ConcurrentModificationException e) { seen.add(\"changed\"); } return seen;");
    }
}
