package idem.corpus;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Lists the scenarios, which are nested in classes by theme. */
public final class Corpus {
    private Corpus() {}

    /** {@return everyday Java, which must publish what it computes as plain Java} */
    public static List<Class<? extends Scenario>> ordinary() {
        return within(Language.class, Libraries.class, LookupTables.class, Reports.class, Waiting.class);
    }

    /** {@return code that varies as plain Java, but is accepted because a rewrite makes it stable} */
    public static List<Class<? extends Scenario>> neutralised() {
        return within(Addresses.class, HostDependence.class, Corners.class);
    }

    /** {@return every scenario that the check accepts} */
    public static List<Class<? extends Scenario>> accepted() {
        return Stream.concat(ordinary().stream(), neutralised().stream()).toList();
    }

    /** {@return the scenarios that the check refuses, each annotated with {@link Refused}} */
    public static List<Class<? extends Scenario>> refused() {
        return within(OutsideWorld.class, MutableStatics.class, BadWaits.class, Disguises.class, Detours.class);
    }

    private static List<Class<? extends Scenario>> within(Class<?>... themes) {
        return Stream.of(themes)
                .flatMap(theme -> Stream.of(theme.getDeclaredClasses()))
                .filter(Scenario.class::isAssignableFrom)
                .<Class<? extends Scenario>>map(type -> type.asSubclass(Scenario.class))
                .sorted(Comparator.comparing(Class::getName))
                .toList();
    }
}
