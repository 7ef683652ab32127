package idem.engine.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Marks a kind that was added to a stored sealed interface. {@link RecordCodec} numbers it after the older kinds. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Since {
    /** {@return the first format of data folders that has this kind} Without the mark, that is 1. */
    int value();
}
