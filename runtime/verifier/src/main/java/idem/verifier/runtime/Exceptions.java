package idem.verifier.runtime;

import idem.api.RequestFailedException;
import idem.verifier.ProgramLoader;
import idem.verifier.classes.ApiLibrary;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * What may be observed of an exception. The JVM words the exceptions that it throws itself (a null pointer, a bad index
 * or cast) after the code and loader at hand, and once that code is hot it throws a shared instance with no message.
 */
public final class Exceptions {
    /** The rewrites give this line to program code that has no file or no line. */
    public static final int UNKNOWN_LINE = 0xFFFF;

    /** Each executor has a method of this name, through which it serves a request on top of another's frames. */
    private static final String SERVES_ON_TOP = "serveOnTop";

    /** Hot code throws the same instance for a division by zero as for an overflow in {@link Math#addExact}. */
    private static final String BAD_ARITHMETIC = "/ by zero, or overflow";

    private static final List<String> ARITHMETIC_WORDINGS = List.of("/ by zero", "integer overflow", "long overflow");

    private static final List<String> NULL_POINTER_WORDINGS = List.of(
            "Cannot invoke \"",
            "Cannot read field \"",
            "Cannot assign field \"",
            "Cannot read the array length",
            "Cannot load from ",
            "Cannot store to ",
            "Cannot throw exception");

    private static volatile Consumer<Throwable> addCallers = _ -> {};

    private Exceptions() {}

    /** Has {@code action} given each exception that a program makes or catches, while the method that made it is still running. */
    public static void completeStacksWith(Consumer<Throwable> action) {
        addCallers = action;
    }

    /** Runs when the program has made an exception that it does not throw at once. */
    public static void made(Throwable exception) {
        addCallers.accept(exception);
    }

    /** {@return a message that is the same in every run, or the empty string if there is none} */
    public static String message(Throwable thrown) {
        try {
            return Objects.requireNonNullElse(settle(thrown).getMessage(), "");
        } catch (Throwable e) {
            MachineFailures.rethrowAnyIn(e);
            // The program's own getMessage threw, which must not cost the run its report.
            return "";
        }
    }

    /** {@return what travels of an exception, to whoever reads its future} A machine's failure is rethrown instead. */
    public static RequestFailedException summary(Throwable thrown) {
        MachineFailures.rethrowAnyIn(thrown);
        return thrown instanceof RequestFailedException passedOn
                ? passedOn
                : new RequestFailedException(Identities.classOf(thrown).getName(), message(thrown));
    }

    /**
     * {@return the innermost frame of program code, as {@code Book.java:12}, or the empty string} It never looks further
     * out, since on a node the outer frames may be suspended, and so not on the stack.
     */
    public static String location(Throwable thrown) {
        for (StackTraceElement frame : traceOf(thrown)) {
            if (servesOnTop(frame)) {
                break;
            } else if (!isIdems(frame)
                    && !ApiLibrary.contains(frame.getClassName())
                    && frame.getModuleName() == null
                    && frame.getFileName() != null
                    && frame.getLineNumber() > 0) {
                return location(frame.getFileName(), frame.getLineNumber());
            }
        }
        return "";
    }

    /** {@return whether the frames beyond this one belong to another request} */
    public static boolean servesOnTop(StackTraceElement frame) {
        return frame.getMethodName().equals(SERVES_ON_TOP) && isIdems(frame);
    }

    /** {@return an exception's class and message} If the program words the message, it is the constructor's instead. */
    public static String describePassively(Throwable thrown) {
        Throwable settled = Objects.requireNonNullElse(replacement(thrown), thrown);
        Object message = settled.getClass().getClassLoader() instanceof ProgramLoader
                ? RawFields.getReference(settled, Layout.of(Throwable.class).offsetOf("detailMessage"))
                : settled.getMessage();
        return Identities.classOf(thrown).getName() + (message == null || message.equals("") ? "" : ": " + message);
    }

    /** {@return the index and the length, after a colon, if the JVM threw this for an array} Only a trace may show them. */
    public static String badIndexOf(Throwable thrown) {
        String message = thrown.getClass() == ArrayIndexOutOfBoundsException.class ? thrown.getMessage() : null;
        return message != null && message.startsWith("Index ") ? ": " + message : "";
    }

    /** {@return a line of program code as reports give it, or the empty string if it is unknown} */
    public static String location(String file, int line) {
        return line > 0 && line != UNKNOWN_LINE ? file + ":" + line : "";
    }

    /**
     * Runs before each of the program's handlers. It rethrows a machine's failure and what is {@link Unavailable}, and
     * otherwise returns what the handler sees.
     */
    public static Throwable caught(Throwable thrown) {
        MachineFailures.rethrowAnyIn(thrown);
        Unavailable.rethrowIfOne(thrown);
        addCallers.accept(thrown);
        return settle(thrown);
    }

    /**
     * Does the same for a handler that may see what is unavailable, though only while the initializers run: one that keeps
     * an initializer's failure, or with which a known library chooses between two ways to compute the same.
     */
    public static Throwable caughtByProbe(Throwable thrown) {
        if (!Constants.areBeingInitialized()) {
            return caught(thrown);
        }
        MachineFailures.rethrowAnyIn(thrown);
        return settle(thrown);
    }

    private static boolean isIdems(StackTraceElement frame) {
        return Objects.equals(
                frame.getClassLoaderName(), Exceptions.class.getClassLoader().getName());
    }

    /** A program's exception may override this as well. */
    private static List<StackTraceElement> traceOf(Throwable thrown) {
        try {
            return List.of(thrown.getStackTrace());
        } catch (Throwable e) {
            MachineFailures.rethrowAnyIn(e);
            return List.of();
        }
    }

    private static Throwable settle(Throwable thrown) {
        Throwable settled = replacement(thrown);
        if (settled == null) {
            return thrown;
        }
        settled.setStackTrace(thrown.getStackTrace());
        if (thrown.getCause() != null) {
            settled.initCause(settle(thrown.getCause()));
        }
        for (Throwable suppressed : thrown.getSuppressed()) {
            settled.addSuppressed(suppressed);
        }
        return settled;
    }

    private static @Nullable Throwable replacement(Throwable thrown) {
        Class<?> type = thrown.getClass();
        if (type == NullPointerException.class && isImplicit(thrown, NULL_POINTER_WORDINGS)) {
            return new NullPointerException("");
        } else if (type == ClassCastException.class && isImplicit(thrown, List.of("class ", "Cannot cast "))) {
            return new ClassCastException("");
        } else if (type == ArrayIndexOutOfBoundsException.class && !"".equals(thrown.getMessage())) {
            return new ArrayIndexOutOfBoundsException("");
        } else if (type == ArrayStoreException.class && !"".equals(thrown.getMessage())) {
            return new ArrayStoreException("");
        } else if (type == ArithmeticException.class && isImplicit(thrown, ARITHMETIC_WORDINGS)) {
            return BAD_ARITHMETIC.equals(thrown.getMessage()) ? null : new ArithmeticException(BAD_ARITHMETIC);
        } else if (type == PatternSyntaxException.class) {
            return new BadPatternException((PatternSyntaxException) thrown);
        }
        return null;
    }

    private static boolean isImplicit(Throwable thrown, List<String> wordings) {
        String message = thrown.getMessage();
        return message == null || wordings.stream().anyMatch(message::startsWith);
    }
}
