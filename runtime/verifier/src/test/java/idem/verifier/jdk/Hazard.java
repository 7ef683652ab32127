package idem.verifier.jdk;

import idem.verifier.classes.Method;
import java.util.Locale;

/**
 * A place in the JDK through which the machine might show.
 *
 * @param subject a method without its parameters, a field, or a setting
 */
record Hazard(Kind kind, String subject) {
    enum Kind {
        /** Asks for the hash of something that may hash by address. */
        HASH,
        /** Asks for the text of something that may print its address. */
        TEXT,
        /** Makes a hash table, whose order may follow addresses or a launch's random salt. */
        TABLE,
        /** A system property that is read, or a method that reads one whose name it computes. */
        PROPERTY,
        /** Reads a default of the host's, or calls arithmetic whose last bits vary. */
        HOST,
        /** A static field that changes, or that holds something that does. */
        STATIC,
        /** A static field whose object is handed out, and would be another object after a restore. */
        SHARED,
        /** Asks whether two values, which may be equal, are one object. */
        TWINS,
        /** Catches an error of the machine's, and may not throw it again. */
        HANDLER,
        /** Catches an exception that the JVM words, and passes it on where no handler of the program's sees it first. */
        QUOTE,
        /** Does the same with an exception whose message is the same everywhere, unless hot code leaves it out. */
        HOT,
        /** A method that has no bytecode. */
        NATIVE,
        /** Calls into a part of the JDK that the search does not enter. */
        EXIT
    }

    /** A lambda counts as the method that it is written in, since its number changes with any edit of the class. */
    static String nameOf(Method method) {
        return method.owner().name + "." + method.node().name.replaceFirst("^lambda\\$(.*)\\$\\d+$", "$1");
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + " " + subject;
    }
}
