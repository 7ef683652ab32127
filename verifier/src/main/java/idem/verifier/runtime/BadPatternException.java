package idem.verifier.runtime;

import java.util.regex.PatternSyntaxException;

/** Takes the place of the JDK's exception, whose message holds the host's line separator. */
final class BadPatternException extends PatternSyntaxException {
    private static final long serialVersionUID = 1;

    BadPatternException(PatternSyntaxException original) {
        super(original.getDescription(), original.getPattern(), original.getIndex());
    }

    @Override
    public String getMessage() {
        return getDescription() + " near index " + getIndex() + "\n" + getPattern();
    }
}
