package idem.corpus;

import idem.api.Program;
import java.lang.reflect.Modifier;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Lists the scenarios, which are nested in classes by theme. */
public final class Corpus {
    private Corpus() {}

    /** {@return everyday Java, which must publish what it computes as plain Java} */
    public static List<Class<? extends Scenario>> ordinary() {
        return within(
                Scenario.class,
                Language.class,
                Libraries.class,
                Linking.class,
                LookupTables.class,
                Overrides.class,
                Reports.class,
                Singletons.class,
                Waiting.class,
                Kernels.class);
    }

    /** {@return code that varies as plain Java, but is accepted because a rewrite makes it stable} */
    public static List<Class<? extends Scenario>> neutralised() {
        return within(Scenario.class, Addresses.class, HostDependence.class, Corners.class);
    }

    /** {@return every scenario that the check accepts} */
    public static List<Class<? extends Scenario>> accepted() {
        return Stream.concat(ordinary().stream(), neutralised().stream()).toList();
    }

    /** {@return the scenarios that the check refuses, each annotated with {@link Refused}} */
    public static List<Class<? extends Scenario>> refused() {
        return within(
                Scenario.class,
                OutsideWorld.class,
                MutableStatics.class,
                BadWaits.class,
                Disguises.class,
                Detours.class,
                BadKernels.class);
    }

    /** {@return programs that try to give two answers, and must be refused or give one; each has an {@link Ends}} */
    public static List<Class<? extends Program>> hostile() {
        return within(
                Program.class,
                BrokenKeys.class,
                LivelyCollections.class,
                TravellingKeys.class,
                TravellingOrders.class,
                HiddenWaits.class,
                Overflows.class,
                Tasks.class,
                TaskHelpers.class,
                Datasets.class,
                DatasetChanges.class,
                UnseenStatics.class,
                JdkInsides.class,
                EqualTwins.class,
                SharedValues.class,
                UndeclaredExceptions.class,
                Loopholes.class,
                LooseEnds.class);
    }

    private static <T> List<Class<? extends T>> within(Class<T> kind, Class<?>... themes) {
        return Stream.of(themes)
                .flatMap(theme -> Stream.of(theme.getDeclaredClasses()))
                .filter(type -> kind.isAssignableFrom(type) && !Modifier.isAbstract(type.getModifiers()))
                .<Class<? extends T>>map(type -> type.asSubclass(kind))
                .sorted(Comparator.comparing(Class::getName))
                .toList();
    }
}
