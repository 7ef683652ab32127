package idem.verifier.stored;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number by which stored bytes know a record's field, a kind of a sealed interface, or an enum's constant. Names and
 * the order of declaration are not stored, so they may change. A number never does, and is never given to anything else.
 *
 * <p>A field that was added after some bytes were written reads as zero, false, or an empty string, array or collection.
 * Any other type reads as null, so such a field is {@code @Nullable}, or its record's constructor supplies a default.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
    int MAX = 63;

    /** {@return a number from 1 to {@link #MAX}} */
    int value();
}
