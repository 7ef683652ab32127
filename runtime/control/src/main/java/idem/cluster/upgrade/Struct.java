package idem.cluster.upgrade;

import idem.engine.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable record that has no class of its own. Every integer in it is a {@code Long}, every set a {@code List}, and an
 * enum's constant its name.
 */
record Struct(String kind, List<String> names, List<@Nullable Object> values) {
    /** Makes one that has no fields yet. */
    static Struct of(String kind) {
        return new Struct(kind, List.of(), List.of());
    }

    /** Returns null for a field that is null, or that the record did not have yet. */
    @Nullable
    Object get(String name) {
        int place = names.indexOf(name);
        return place < 0 ? null : values.get(place);
    }

    long number(String name) {
        return (Long) require(name);
    }

    boolean flag(String name) {
        return (Boolean) require(name);
    }

    String text(String name) {
        return (String) require(name);
    }

    Struct part(String name) {
        return (Struct) require(name);
    }

    @Nullable
    Struct partOrNull(String name) {
        return (Struct) get(name);
    }

    List<Struct> parts(String name) {
        return list(name, Struct.class);
    }

    <T> List<T> list(String name, Class<T> element) {
        return ((List<?>) require(name)).stream().map(element::cast).toList();
    }

    /** Returns a copy in which a field is replaced or added. */
    Struct with(String name, @Nullable Object value) {
        List<@Nullable Object> next = new ArrayList<>(values);
        int place = names.indexOf(name);
        if (place >= 0) {
            next.set(place, value);
            return new Struct(kind, names, next);
        }
        List<String> more = new ArrayList<>(names);
        more.add(name);
        next.add(value);
        return new Struct(kind, more, next);
    }

    Object require(String name) {
        Object value = get(name);
        if (value == null) {
            throw new MalformedException(kind + " has no " + name);
        }
        return value;
    }
}
