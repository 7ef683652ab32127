package idem.engine.wire;

import idem.verifier.stored.Tag;
import java.lang.reflect.AnnotatedElement;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Numbers the members of one type: a record's fields, a sealed interface's kinds, or an enum's constants. */
final class Numbering {
    private Numbering() {}

    static boolean hasTag(AnnotatedElement member) {
        return member.isAnnotationPresent(Tag.class);
    }

    /** Numbers members by their tags, or from 0 in the given order if none has one. */
    static <T> SortedMap<Integer, T> of(List<T> members, Function<T, AnnotatedElement> declaration) {
        boolean tagged = members.stream().map(declaration).anyMatch(Numbering::hasTag);
        SortedMap<Integer, T> numbered = new TreeMap<>();
        for (T member : members) {
            AnnotatedElement declared = declaration.apply(member);
            int number = tagged ? tagOf(declared) : numbered.size();
            T other = numbered.put(number, member);
            if (other != null) {
                throw new IllegalArgumentException(
                        declared + " and " + declaration.apply(other) + " both have the tag " + number);
            }
        }
        return numbered;
    }

    private static int tagOf(AnnotatedElement member) {
        Tag tag = member.getAnnotation(Tag.class);
        if (tag == null || tag.value() < 1 || tag.value() > Tag.MAX) {
            throw new IllegalArgumentException(
                    member + " needs a @Tag from 1 to " + Tag.MAX + ", since others of its type have one");
        }
        return tag.value();
    }
}
