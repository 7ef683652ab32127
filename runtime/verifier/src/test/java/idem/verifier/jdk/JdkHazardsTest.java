package idem.verifier.jdk;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.classes.Method;
import idem.verifier.jdk.Hazard.Kind;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.chrono.ChronoPeriod;
import java.time.chrono.JapaneseEra;
import java.time.temporal.TemporalField;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reads the JDK's bytecode for every way in which an allowed member might show the machine to a program. Each must be
 * answered by Idem's own code, or by a verdict in {@code verdicts.txt}. So a new JDK, or a new row in {@code allowed.txt},
 * fails this test until someone has read what it adds.
 */
class JdkHazardsTest {
    private static final Jdk JDK = new Jdk();
    private static final Verdicts VERDICTS = new Verdicts();
    private static final List<Method> ALLOWED = JDK.allowed().methods();

    @Test
    void everyHazardIsAnswered() {
        assertThat(unanswered(ALLOWED, new Remedies(JDK))).isEmpty();
    }

    @Test
    void everyVerdictIsNeeded() {
        assertThat(Search.from(ALLOWED, JDK, VERDICTS, new Remedies(JDK)).keySet())
                .containsAll(VERDICTS.harmless)
                .containsAll(VERDICTS.rewritten);
    }

    static Stream<Arguments> remedies() {
        return Stream.of(
                without(
                        "hash java/time/chrono/AbstractChronology.hashCode",
                        remedies -> remedies.leavesHashToTheJdk =
                                remedies.leavesHashToTheJdk.or(ChronoPeriod.class::isAssignableFrom)),
                without("twins java/util/Objects.compare", notRewriting("java/util/Objects.compare")),
                without("table java/time/format/Parsed.<init>", notRewriting("java/time/LocalDate.parse")),
                without("handler java/lang/Class.getTypeName", notRewriting("java/lang/Class.getTypeName")),
                without(
                        "host jdk/internal/util/random/RandomSupport.computeNextGaussian",
                        notRewriting("java/util/random/RandomGenerator.nextGaussian")),
                without("shared java/time/temporal/WeekFields.CACHE", notNumbering(TemporalField.class)),
                without("shared java/util/stream/Gatherers$Value.DEFAULT", notNumbering(BinaryOperator.class)),
                without("shared java/time/chrono/JapaneseEra.KNOWN_ERAS", notNumbering(JapaneseEra.class)),
                without(
                        "property java.util.Arrays.useLegacyMergeSort",
                        notPinning("java.util.Arrays.useLegacyMergeSort")),
                without("property java.locale.useOldISOCodes", notPinning("java.locale.useOldISOCodes")),
                without("hot java/util/AbstractList$Itr.next", notPinning("OmitStackTraceInFastThrow")));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("remedies")
    void findsAHazardWhoseRemedyIsTakenAway(String hazard, Consumer<Remedies> removal) {
        Remedies remedies = new Remedies(JDK);
        removal.accept(remedies);

        assertThat(unanswered(ALLOWED, remedies)).anyMatch(line -> line.startsWith(hazard + ", "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            java/time/Clock           | millis        | ()J                                      | host java/time/Clock$SystemClock.millis
            java/lang/Integer         | getInteger    | (Ljava/lang/String;I)Ljava/lang/Integer; | property java/lang/Integer.getInteger
            java/util/Collections     | shuffle       | (Ljava/util/List;)V                      | static java/util/Collections.r
            java/util/IdentityHashMap | get           | (Ljava/lang/Object;)Ljava/lang/Object;   | hash java/util/IdentityHashMap.hash
            """)
    void findsTheHazardOfAMemberThatIsAllowedByMistake(String owner, String name, String descriptor, String hazard) {
        List<Method> allowed = new ArrayList<>(ALLOWED);
        allowed.add(JDK.hierarchy().resolve(owner, name, descriptor));

        assertThat(unanswered(allowed, new Remedies(JDK))).anyMatch(line -> line.startsWith(hazard + ", "));
    }

    /** The JDK shows a zone that has no name by its standard offset today, and by how much it last saved in a summer. */
    @Test
    void noZoneIsShownOtherwiseOnALaterDay() {
        Instant release = LocalDate.parse(System.getProperty("java.version.date"))
                .atStartOfDay()
                .toInstant(ZoneOffset.UTC);
        for (String zone : ZoneId.getAvailableZoneIds()) {
            ZoneRules rules = ZoneId.of(zone).getRules();
            rules.getTransitions().stream()
                    .map(ZoneOffsetTransition::getInstant)
                    .filter(release::isBefore)
                    .forEach(later -> assertThat(offsets(rules, later)).as(zone).isEqualTo(offsets(rules, release)));
        }
    }

    private static List<Object> offsets(ZoneRules rules, Instant now) {
        return List.of(
                rules.getStandardOffset(now),
                rules.getTransitions().reversed().stream()
                        .map(ZoneOffsetTransition::getInstant)
                        .filter(change -> !change.isAfter(now) && rules.isDaylightSavings(change))
                        .findFirst()
                        .map(rules::getDaylightSavings));
    }

    /** {@return a line for each hazard that nothing answers, with a chain of calls that leads to it} */
    private static List<String> unanswered(List<Method> allowed, Remedies remedies) {
        // A rewritten call goes to code of Idem's that may call the JDK's member in its turn, under its own conditions.
        Map<Hazard, List<Method>> all = Search.from(allowed, JDK, VERDICTS, remedies);
        Map<Hazard, List<Method>> direct = Search.from(
                allowed.stream().filter(remedies.isRewritten.negate()).toList(), JDK, VERDICTS, remedies);
        return all.keySet().stream()
                .filter(hazard -> !VERDICTS.harmless.contains(hazard))
                .filter(hazard -> !VERDICTS.rewritten.contains(hazard) || direct.containsKey(hazard))
                .filter(hazard -> !(hazard.kind() == Kind.PROPERTY && remedies.isPinned.test(hazard.subject())))
                .filter(hazard -> !(hazard.kind() == Kind.HOT && remedies.isPinned.test("OmitStackTraceInFastThrow")))
                .map(hazard -> hazard + ", by way of " + direct.getOrDefault(hazard, all.get(hazard)))
                .toList();
    }

    private static Arguments without(String hazard, Consumer<Remedies> removal) {
        return Arguments.of(hazard, removal);
    }

    private static Consumer<Remedies> notRewriting(String member) {
        return remedies -> remedies.isRewritten =
                remedies.isRewritten.and(method -> !Hazard.nameOf(method).equals(member));
    }

    private static Consumer<Remedies> notNumbering(Class<?> type) {
        return remedies -> remedies.isNumbered = remedies.isNumbered.and(object -> !type.isInstance(object));
    }

    private static Consumer<Remedies> notPinning(String setting) {
        return remedies -> remedies.isPinned = remedies.isPinned.and(name -> !name.equals(setting));
    }
}
