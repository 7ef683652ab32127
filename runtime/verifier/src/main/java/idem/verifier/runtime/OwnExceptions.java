package idem.verifier.runtime;

/**
 * Take the place of the exceptions that the JVM also throws, where a program makes one. Only the JVM's are then of the very
 * class, so {@link Exceptions} leaves the program's as they are.
 */
@SuppressWarnings({"serial", "OverrideThrowableToString"})
public final class OwnExceptions {
    private OwnExceptions() {}

    private static String describe(Throwable thrown) {
        String name = Identities.classOf(thrown).getName();
        String message = thrown.getLocalizedMessage();
        return message == null ? name : name + ": " + message;
    }

    /** Replaces {@link ArrayIndexOutOfBoundsException}. */
    public static class BadIndex extends ArrayIndexOutOfBoundsException {
        public BadIndex() {}

        public BadIndex(String message) {
            super(message);
        }

        public BadIndex(int index) {
            super(index);
        }

        @Override
        public String toString() {
            return describe(this);
        }
    }

    /** Replaces {@link ArrayStoreException}. */
    public static class BadStore extends ArrayStoreException {
        public BadStore() {}

        public BadStore(String message) {
            super(message);
        }

        @Override
        public String toString() {
            return describe(this);
        }
    }

    /** Replaces {@link ClassCastException}. */
    public static class BadCast extends ClassCastException {
        public BadCast() {}

        public BadCast(String message) {
            super(message);
        }

        @Override
        public String toString() {
            return describe(this);
        }
    }

    /** Replaces {@link NullPointerException}. */
    public static class NullPointer extends NullPointerException {
        public NullPointer() {}

        public NullPointer(String message) {
            super(message);
        }

        @Override
        public String toString() {
            return describe(this);
        }
    }

    /** Replaces {@link ArithmeticException}. */
    public static class Arithmetic extends ArithmeticException {
        public Arithmetic() {}

        public Arithmetic(String message) {
            super(message);
        }

        @Override
        public String toString() {
            return describe(this);
        }
    }
}
