package idem.verifier.runtime;

import java.util.regex.PatternSyntaxException;

/** Takes the place of the JDK's exception, whose message holds the host's line separator. */
public final class BadPatternException extends PatternSyntaxException {
    private static final long serialVersionUID = 1;

    public BadPatternException(String description, String pattern, int index) {
        super(description, pattern, index);
    }

    BadPatternException(PatternSyntaxException original) {
        this(original.getDescription(), original.getPattern(), original.getIndex());
    }

    @Override
    public String toString() {
        return PatternSyntaxException.class.getName() + ": " + getMessage();
    }

    @Override
    public String getMessage() {
        return getDescription() + " near index " + getIndex() + "\n" + getPattern();
    }
}
