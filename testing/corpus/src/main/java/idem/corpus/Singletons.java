package idem.corpus;

import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAdjusters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Objects of the JDK's that hold a constant which it compares by identity, kept across a wait or made by the wiring. */
final class Singletons {
    private Singletons() {}

    public static final class UnicodeBlocks extends Scenario {
        private final Pattern wired = Pattern.compile("\\p{InBasicLatin}+");

        @Override
        public Object compute() {
            Pattern accents = Pattern.compile("\\p{InCombiningDiacriticalMarks}");
            pause(1);
            return wired.matcher("Athens").matches()
                    + accents.matcher("e\u0301").replaceAll("");
        }
    }

    public static final class JapaneseEras extends Scenario {
        @Override
        public Object compute() {
            var dates = DateTimeFormatter.ofPattern("GGGG y").localizedBy(Locale.forLanguageTag("en-u-ca-japanese"));
            pause(1);
            return dates.format(LocalDate.of(2021, 1, 1));
        }
    }

    public static final class UnitsOfADuration extends Scenario {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public Object compute() {
            Object units = Duration.ZERO.getUnits();
            pause(1);
            return units == Duration.ZERO.getUnits();
        }
    }

    public static final class AlikeButNotTheSame extends Scenario {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public Object compute() {
            Object first = TemporalAdjusters.firstDayOfMonth();
            Object stack = Collections.asLifoQueue(new ArrayDeque<>());
            Object view = Collections.unmodifiableList(new ArrayList<>());
            Object none = Set.of();
            pause(1);
            return List.of(
                    first == TemporalAdjusters.lastDayOfMonth(),
                    first == TemporalAdjusters.firstDayOfMonth(),
                    stack == Collections.asLifoQueue(new ArrayDeque<>()),
                    view == Collections.unmodifiableList(new ArrayList<>()),
                    (Object) DateTimeFormatter.parsedExcessDays() == DateTimeFormatter.parsedLeapSecond(),
                    none == Set.of());
        }
    }
}
