package idem.corpus;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** The text that a neutralised scenario must publish, where the rules alone fix it. */
@Retention(RetentionPolicy.RUNTIME)
public @interface Gives {
    String value();
}
