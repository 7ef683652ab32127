package idem.verifier.wiring;

import idem.verifier.heap.StaticObjects;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.runtime.Identified;
import java.lang.reflect.Field;
import java.util.DoubleSummaryStatistics;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.BaseStream;

/**
 * Refuses constants that the JDK changes merely by using them. The rule on static state follows the program's calls, and
 * none of those shows that {@code flatMap} drains the stream that a lambda returns, or that a consumer keeps a count.
 */
final class Consumables {
    /** The builders of streams are spliterators too. */
    private static final List<Class<?>> TYPES = List.of(
            Iterator.class,
            Enumeration.class,
            Spliterator.class,
            BaseStream.class,
            IntSummaryStatistics.class,
            LongSummaryStatistics.class,
            DoubleSummaryStatistics.class);

    private Consumables() {}

    static void refuse(StaticObjects statics, Findings findings) {
        Set<Field> refused = new HashSet<>();
        statics.forEachReachable((field, object) -> {
            for (Class<?> type : TYPES) {
                if (type.isInstance(object) && hasStateOfTheJdk(object) && refused.add(field)) {
                    findings.refuse(
                            RefusalCode.STATIC_STATE,
                            field.getDeclaringClass().getName(),
                            "the constant in " + field.getName() + " leads to an instance of " + type.getSimpleName()
                                    + ", which changes when it is used",
                            "keep the elements or the numbers in the constant, and make such an object where it is used");
                }
            }
        });
    }

    /** The program's own fields are followed exactly, and an empty iterator has nothing to use up. */
    private static boolean hasStateOfTheJdk(Object object) {
        return object instanceof Identified
                ? object instanceof Spliterators.AbstractSpliterator
                : !object.getClass().getName().contains("$Empty");
    }
}
