package idem.corpus;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** The label of the code with which the check must refuse a scenario. */
@Retention(RetentionPolicy.RUNTIME)
public @interface Refused {
    String value();
}
