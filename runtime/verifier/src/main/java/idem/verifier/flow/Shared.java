package idem.verifier.flow;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An object that, in plain Java, all active objects in a process could reach.
 *
 * @param origin the static or enum field that leads to it
 * @param type its declared type, as an internal name or an array's descriptor
 * @param contents the types of its elements, if it is an array or a container; none for a type that can't change
 * @param hasPlainKeys whether it is a map whose contents are all values, since its keys can't change
 */
record Shared(String origin, String type, Kind kind, List<Shared> contents, boolean hasPlainKeys) {
    Shared(String origin, String type, Kind kind, List<Shared> contents) {
        this(origin, type, kind, contents, false);
    }

    enum Kind {
        MUTABLE,
        /** A collection that throws when asked to change. Its elements may still be mutable. */
        UNMODIFIABLE,
        /** A private iterator or view, which writes through to what is shared. */
        VIEW,
        /** Nothing is known of what it holds. */
        OPAQUE
    }

    static Shared anything(String origin) {
        return new Shared(origin, "java/lang/Object", Kind.OPAQUE, List.of());
    }

    /**
     * Leaves out the origin, which only words a refusal. So a place passes on the first of all objects that are alike, and not
     * one for each of a library's thousands of constants.
     */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Shared that
                && type.equals(that.type)
                && kind == that.kind
                && hasPlainKeys == that.hasPlainKeys
                && contents.equals(that.contents);
    }

    @Override
    public int hashCode() {
        return Objects.hash(type, kind, contents, hasPlainKeys);
    }

    List<Shared> elements() {
        return kind == Kind.OPAQUE ? List.of(anything(origin)) : contents;
    }

    Shared frozenAs(String viewType) {
        return new Shared(origin, viewType, Kind.UNMODIFIABLE, elements(), hasPlainKeys);
    }

    Shared keys() {
        return hasPlainKeys ? new Shared(origin, type, kind, List.of()) : this;
    }

    Shared viewedAs(String viewType, boolean ofEntries) {
        Kind viewKind = kind == Kind.UNMODIFIABLE ? kind : Kind.VIEW;
        boolean holdsEntries = contents.size() == 1 && contents.getFirst().type.equals("java/util/Map$Entry");
        return new Shared(
                origin,
                viewType,
                viewKind,
                ofEntries && !holdsEntries ? List.of(viewedAs("java/util/Map$Entry", false)) : elements());
    }
}
