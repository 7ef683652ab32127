package idem.verifier.heap;

import java.lang.reflect.Field;

/**
 * What the check has found out about one of a program's fields. Each note is a static field of one generated class, and
 * so reaches every process along with the program's own classes.
 */
public enum FieldNote {
    /** Accesses go through the {@link idem.verifier.runtime.StaticField} that the note's own field holds, if any. */
    REDIRECTED,
    /** Code other than an initializer assigns the static or enum field. */
    ASSIGNED,
    /** The array or collection in the field is only ever read, and is shown to no code that could do more. */
    READ_ONLY;

    /** The binary name of the generated class. */
    public static final String CLASS = "idem.FieldNotes$";

    /** {@return the name of the note's field, given the binary or internal name of the class that declares the field} */
    public String about(String owner, String field) {
        return name() + "|" + owner.replace('/', '|').replace('.', '|') + "|" + field;
    }

    String about(Field field) {
        return about(field.getDeclaringClass().getName(), field.getName());
    }
}
