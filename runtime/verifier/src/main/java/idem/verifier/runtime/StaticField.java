package idem.verifier.runtime;

import idem.api.spi.Activity;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A static field, or a field of an enum's constants, of which each active object has its own value. Fields that lead to
 * the same changeable object form a group, which an active object copies whole when it first uses one of them.
 *
 * <p>Rewritten code passes each access through the static methods here. It passes null for the field while classes are
 * initialized, and for ever if the field leads to nothing that can change. The real field is then the one that counts.
 */
public final class StaticField {
    /** Where an active object keeps one value. */
    public record Place(int group, int index) {}

    private final @Nullable Place[] places;
    private final int groups;
    private final IntFunction<@Nullable Object[]> copier;

    /**
     * Describes a field.
     *
     * @param places one for a static field, or one for each ordinal of an enum; null where the value is shared
     * @param groups how many the program has
     * @param copier copies a group's values as the initializers left them
     */
    public StaticField(@Nullable Place[] places, int groups, IntFunction<@Nullable Object[]> copier) {
        this.places = places;
        this.groups = groups;
        this.copier = copier;
    }

    /** {@return whether reading a static field would give the running object a new copy} Asking changes nothing. */
    public static boolean isYetToCopy(@Nullable StaticField field) {
        if (field == null) {
            return false;
        }
        Place place = field.places[0];
        Activity activity = Activity.currentOrNull();
        return place != null
                && (activity == null || !activity.hasStatics() || activity.statics(field.groups)[place.group] == null);
    }

    /** {@return the running object's value, given the one that the real field holds} */
    public static @Nullable Object read(@Nullable Object real, @Nullable StaticField field) {
        return field == null ? real : field.read(0, real);
    }

    /** Does the same for a field of an enum's constant. */
    @SuppressWarnings("EnumOrdinal")
    public static @Nullable Object read(Enum<?> constant, @Nullable Object real, @Nullable StaticField field) {
        return field == null ? real : field.read(constant.ordinal(), real);
    }

    private @Nullable Object read(int ordinal, @Nullable Object real) {
        Place place = places[ordinal];
        return place == null ? real : valuesOf(place.group)[place.index];
    }

    /** Sets the running object's value, and returns what the real field is to hold. */
    public static @Nullable Object write(@Nullable Object value, @Nullable Object real, @Nullable StaticField field) {
        return field == null ? value : field.write(0, value, real);
    }

    /** Does the same for a field of an enum's constant. */
    @SuppressWarnings("EnumOrdinal")
    public static @Nullable Object write(
            Enum<?> constant, @Nullable Object real, @Nullable Object value, @Nullable StaticField field) {
        return field == null ? value : field.write(constant.ordinal(), value, real);
    }

    private @Nullable Object write(int ordinal, @Nullable Object value, @Nullable Object real) {
        Place place = Objects.requireNonNull(places[ordinal]);
        valuesOf(place.group)[place.index] = value;
        return real;
    }

    private @Nullable Object[] valuesOf(int group) {
        Activity activity = Activity.currentOrNull();
        if (activity == null) {
            // A tool or a report is calling the program's toString, say. What that changes is thrown away.
            return copier.apply(group);
        }
        @Nullable Object[] own = activity.statics(groups);
        if (own[group] == null) {
            own[group] = copier.apply(group);
        }
        return (Object[]) own[group];
    }
}
