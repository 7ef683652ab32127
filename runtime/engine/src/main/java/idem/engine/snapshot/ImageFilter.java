package idem.engine.snapshot;

import idem.verifier.ProgramLoader;
import idem.verifier.heap.Layout.Slot;
import java.lang.reflect.Array;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds an image that a client has written to what a checked program can hold. A reader makes objects of any class without their
 * constructors, so an altered client could otherwise have a node call any method, or write to any address.
 * See journal/roles.md.
 */
public final class ImageFilter {
    /** Each line is a package and some of its classes, which stand for the classes and lambdas inside them too. {@code AllowedStateTest} holds it to the check's list. */
    private static final Set<String> LISTED = namesIn("""
            idem.api * spi.*
            idem.verifier.runtime *
            java.io BufferedReader BufferedWriter ByteArrayInputStream ByteArrayOutputStream DataInputStream
            java.io DataOutputStream FilterInputStream FilterOutputStream InputStream InputStreamReader OutputStream
            java.io OutputStreamWriter PrintStream PrintWriter Reader StringReader StringWriter Writer
            java.lang AbstractStringBuilder CharSequence Character Enum Number Object Record StackTraceElement String
            java.lang StringBuffer StringBuilder StringLatin1 StringUTF16 System$Logger$Level
            java.math *
            java.nio Buffer ByteBuffer ByteOrder CharBuffer HeapByteBuffer HeapByteBufferR HeapCharBuffer charset.*
            java.security MessageDigest MessageDigestSpi
            java.text *
            java.time * chrono.* format.* temporal.* zone.*
            java.util AbstractCollection AbstractList AbstractMap AbstractQueue AbstractSequentialList AbstractSet
            java.util ArrayDeque ArrayList Arrays Base64 BitSet Calendar Collections Comparator Comparators Date
            java.util DoubleSummaryStatistics EnumMap EnumSet Enumeration Formatter GregorianCalendar HashMap HashSet HexFormat
            java.util ImmutableCollections IntSummaryStatistics JapaneseImperialCalendar JumboEnumSet KeyValueHolder
            java.util LinkedHashMap LinkedHashSet LinkedList Locale LongSummaryStatistics Map Optional OptionalDouble
            java.util OptionalInt OptionalLong PrimitiveIterator PriorityQueue Random RegularEnumSet
            java.util ReverseOrderDequeView ReverseOrderListView ReverseOrderSortedMapView ReverseOrderSortedSetView
            java.util Scanner SequencedMap SortedSet Spliterator Spliterators SplittableRandom Stack StringJoiner
            java.util StringTokenizer TimeZone TreeMap TreeSet UUID Vector function.* random.* regex.* stream.* zip.CRC32
            java.util.concurrent TimeUnit atomic.AtomicBoolean atomic.AtomicInteger atomic.AtomicLong atomic.AtomicReference
            jdk.internal math.* util.NullableKeyValueHolder util.random.*
            sun.nio.cs * ext.*
            sun.security.provider DigestBase MD2 MD5 SHA SHA2 SHA3 SHA5
            sun.util BuddhistCalendar calendar.*
            """);

    private static final ClassValue<Boolean> ALLOWED = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return switch (Kind.of(type)) {
                case FIELDS, ENUM ->
                    type.isHidden()
                            || Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                                    .allMatch(ImageFilter::isHarmless);
                case BOUND_TO_JVM -> false;
                default -> true;
            };
        }
    };

    private static final Set<String> PASSED_RECIPES = ConcurrentHashMap.newKeySet();

    /** Says what the image holds that it must not. */
    public static final class Rejected extends RuntimeException {
        Rejected(String what) {
            super("the state that the wiring left holds " + what
                    + ", which no node takes from a client; have the object make that itself");
        }
    }

    private ImageFilter() {}

    /** Comes before the class is looked for, since that makes a lambda's. */
    static void checkName(String name) {
        if (HiddenLambdas.isRecipe(name) && !PASSED_RECIPES.contains(name)) {
            if (!isListed(HiddenLambdas.hostOf(name)) || !HiddenLambdas.isInItsHost(name)) {
                throw new Rejected("the lambda `" + name + "`");
            }
            PASSED_RECIPES.add(name);
        }
    }

    /** Is for a class whose name has passed. */
    static void checkClass(Class<?> type) {
        if (!allows(type)) {
            throw new Rejected("a " + type.getName());
        }
    }

    /** Every static field of some of the JDK's classes has a number, and so do their private tables and caches. */
    static void checkSentinel(Object constant) {
        boolean canChange =
                constant.getClass().isArray() ? Array.getLength(constant) > 0 : constant instanceof Cloneable;
        if (canChange || !allows(constant.getClass())) {
            throw new Rejected("a " + constant.getClass().getTypeName() + " that all runs share");
        }
    }

    static void checkField(Slot slot, @Nullable Object value) {
        if (value != null && !slot.field().getType().isInstance(value)) {
            throw new Rejected("a " + value.getClass().getTypeName() + " in the field "
                    + slot.field().getName() + " of a "
                    + slot.field().getDeclaringClass().getName());
        }
    }

    /** Comes as soon as an object's fields have been read, and so before any code can have used it. */
    static void checkObject(Object object) {
        if (!ArrayBounds.holdFor(object)) {
            throw new Rejected("a " + object.getClass().getName() + " that reaches beyond its array");
        }
    }

    static boolean allows(Class<?> type) {
        return ALLOWED.get(type);
    }

    private static boolean isHarmless(Class<?> type) {
        return type.getClassLoader() instanceof ProgramLoader
                || (Throwable.class.isAssignableFrom(type) && type.getModule().equals(Object.class.getModule()))
                || isListed(type.getName());
    }

    static boolean isListed(String className) {
        return LISTED.contains(className.substring(0, className.lastIndexOf('.') + 1) + "*")
                || LISTED.contains(className.split("\\$", 2)[0])
                || LISTED.contains(className);
    }

    private static Set<String> namesIn(String table) {
        return table.lines()
                .map(line -> line.split(" "))
                .flatMap(words -> Stream.of(words).skip(1).map(name -> words[0] + "." + name))
                .collect(Collectors.toSet());
    }
}
