package idem.engine.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.List;

/** Says that a list of this record is written in pages, each of which stands for many elements. A list that was stored without pages is still read. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Paged {
    /** {@return the record that is a page} */
    Class<? extends Record> page();

    /** {@return a class with a public constructor that takes nothing} */
    Class<? extends Binder<?, ?>> binder();

    /** Turns lists of {@code T} into pages, and back. */
    interface Binder<T, P> {
        List<P> pagesOf(List<T> list);

        /** Throws {@link MalformedException} unless {@link #pagesOf} could have made these. */
        List<T> bind(List<P> pages);
    }
}
