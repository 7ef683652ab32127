package idem.corpus;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/**
 * Text that the outcome of a {@linkplain Corpus#hostile hostile} program must contain. An outcome reads {@code refused:
 * CODES}, or {@code the run fails}, or has a line {@code NAME = TEXT} for each result and one for each object that halted
 * or was left waiting.
 */
@Retention(RetentionPolicy.RUNTIME)
public @interface Ends {
    String value();

    /** Whether the program is small enough for the simulator, which may snapshot it at every poll. */
    boolean simulated() default true;
}
