package idem.verifier.heap;

import idem.verifier.runtime.OrderedCollectors;
import java.time.DayOfWeek;
import java.time.OffsetDateTime;
import java.time.chrono.ChronoLocalDate;
import java.time.chrono.ChronoLocalDateTime;
import java.time.chrono.ChronoZonedDateTime;
import java.time.chrono.JapaneseEra;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAdjusters;
import java.time.temporal.WeekFields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Gatherer;
import org.objectweb.asm.ClassReader;

/** Finds the classes outside a program whose constants its objects may come to hold. */
public final class SentinelHolders {
    private static final int CONSTANT_CLASS = 7;

    /**
     * Classes that put their constants into objects of a program that never names them, or compare them by identity.
     * {@code JdkConstantsTest} searches the JDK for any that is missing here.
     */
    private static final List<String> INDIRECT = List.of(
            "java.io.BufferedInputStream",
            "java.lang.AbstractStringBuilder",
            "java.lang.Character$UnicodeBlock",
            "java.lang.String",
            "java.lang.Throwable",
            "java.math.MathContext",
            "java.nio.ByteOrder",
            "java.nio.charset.CodingErrorAction",
            "java.text.DontCareFieldPosition",
            "java.text.NumberFormat$Field",
            "java.time.Duration",
            "java.time.Duration$DurationUnits",
            "java.time.LocalDate",
            "java.time.LocalDateTime",
            "java.time.LocalTime",
            "java.time.Period",
            "java.time.ZoneOffset",
            "java.time.chrono.HijrahChronology",
            "java.time.chrono.IsoChronology",
            "java.time.chrono.JapaneseChronology",
            "java.time.chrono.MinguoChronology",
            "java.time.chrono.ThaiBuddhistChronology",
            "java.time.format.DateTimeFormatter",
            "java.time.format.DateTimeFormatterBuilder$OffsetIdPrinterParser",
            "java.time.temporal.TemporalQueries",
            "java.util.ArrayList",
            "java.util.Base64$Decoder",
            "java.util.Base64$Encoder",
            "java.util.Collections",
            "java.util.Collections$EmptyEnumeration",
            "java.util.Collections$EmptyIterator",
            "java.util.Collections$EmptyListIterator",
            "java.util.Collections$ReverseComparator",
            "java.util.Collections$UnmodifiableNavigableMap",
            "java.util.Collections$UnmodifiableNavigableSet",
            "java.util.EnumMap",
            "java.util.GregorianCalendar",
            "java.util.HashSet",
            "java.util.HexFormat",
            "java.util.IdentityHashMap",
            "java.util.ImmutableCollections",
            "java.util.Optional",
            "java.util.OptionalDouble",
            "java.util.OptionalInt",
            "java.util.OptionalLong",
            "java.util.ResourceBundle",
            "java.util.ResourceBundle$Control",
            "java.util.Scanner",
            "java.util.Spliterators",
            "java.util.Spliterators$EmptySpliterator$OfDouble",
            "java.util.Spliterators$EmptySpliterator$OfInt",
            "java.util.Spliterators$EmptySpliterator$OfLong",
            "java.util.Spliterators$EmptySpliterator$OfRef",
            "java.util.TreeMap",
            "java.util.TreeSet",
            "java.util.regex.Pattern",
            "java.util.regex.Pattern$LookBehindEndNode",
            "java.util.stream.Collectors",
            "jdk.internal.icu.text.UnicodeSet",
            "jdk.internal.lang.stable.StableValueImpl",
            "sun.nio.cs.DoubleByte",
            "sun.reflect.generics.repository.ClassRepository",
            "sun.util.locale.provider.LocaleResources",
            "sun.util.resources.Bundles");

    /** The lambdas without captures that a program can get from the JDK. Each is one object, and most are in no field. */
    private static final List<Object> LAMBDAS = List.of(
            Function.identity(),
            UnaryOperator.identity(),
            IntUnaryOperator.identity(),
            LongUnaryOperator.identity(),
            DoubleUnaryOperator.identity(),
            Predicate.isEqual(null),
            new TreeMap<String, String>().entrySet().spliterator().getComparator(),
            Map.Entry.<String, String>comparingByKey(),
            Map.Entry.<String, String>comparingByValue(),
            DateTimeFormatter.parsedExcessDays(),
            DateTimeFormatter.parsedLeapSecond(),
            OffsetDateTime.timeLineOrder(),
            ChronoLocalDate.timeLineOrder(),
            ChronoLocalDateTime.timeLineOrder(),
            ChronoZonedDateTime.timeLineOrder(),
            TemporalAdjusters.firstDayOfMonth(),
            TemporalAdjusters.lastDayOfMonth(),
            TemporalAdjusters.firstDayOfNextMonth(),
            TemporalAdjusters.firstDayOfYear(),
            TemporalAdjusters.lastDayOfYear(),
            TemporalAdjusters.firstDayOfNextYear());

    /** A collector is equal to one with the same four functions, and these have no others than such lambdas. */
    private static final List<Collector<?, ?, ?>> COLLECTORS = List.of(
            Collectors.toList(),
            Collectors.toUnmodifiableList(),
            Collectors.toCollection(ArrayList::new),
            Collectors.joining(),
            OrderedCollectors.toSet(),
            OrderedCollectors.toUnmodifiableSet());

    private static final Set<Object> UNNAMED = Collections.newSetFromMap(new IdentityHashMap<>());

    static {
        UNNAMED.addAll(unnamed());
    }

    private SentinelHolders() {}

    /** Says whether the object is one of the {@link #unnamed} ones, which every copy keeps as they are. */
    public static boolean isUnnamed(Object object) {
        return UNNAMED.contains(object);
    }

    /** Returns the objects that the JDK shares, although no static field holds them directly. */
    static List<Object> unnamed() {
        List<Object> shared = new ArrayList<>(LAMBDAS);
        for (Collector<?, ?, ?> collector : COLLECTORS) {
            shared.addAll(
                    List.of(collector.supplier(), collector.accumulator(), collector.combiner(), collector.finisher()));
        }
        // One of the JDK's enums keeps this in a field.
        shared.add(Gatherer.of((_, _, _) -> true).combiner());
        shared.addAll(List.of(JapaneseEra.values()));
        for (DayOfWeek firstDay : DayOfWeek.values()) {
            for (int minimalDays = 1; minimalDays <= 7; minimalDays++) {
                WeekFields week = WeekFields.of(firstDay, minimalDays);
                shared.addAll(List.of(
                        week,
                        week.dayOfWeek(),
                        week.weekOfMonth(),
                        week.weekOfYear(),
                        week.weekOfWeekBasedYear(),
                        week.weekBasedYear()));
            }
        }
        return shared;
    }

    /** Returns the holders, initialized, in the order of their names. */
    static List<Class<?>> of(SortedMap<String, byte[]> classes, ClassLoader loader) {
        SortedSet<String> names = new TreeSet<>(INDIRECT);
        classes.values().forEach(classFile -> addNamedClasses(new ClassReader(classFile), names));
        List<Class<?>> holders = new ArrayList<>();
        for (String name : names) {
            if (!classes.containsKey(name) && !name.startsWith("[") && !name.startsWith("java.lang.invoke.")) {
                try {
                    holders.add(Class.forName(name, true, loader));
                } catch (ClassNotFoundException _) {
                    // Code that never runs may name a class that is missing, or that the check left out.
                }
            }
        }
        return holders;
    }

    private static void addNamedClasses(ClassReader reader, SortedSet<String> names) {
        char[] buffer = new char[reader.getMaxStringLength()];
        for (int item = 1; item < reader.getItemCount(); item++) {
            int offset = reader.getItem(item);
            if (offset > 0 && reader.readByte(offset - 1) == CONSTANT_CLASS) {
                names.add(reader.readUTF8(offset, buffer).replace('/', '.'));
            }
        }
    }
}
