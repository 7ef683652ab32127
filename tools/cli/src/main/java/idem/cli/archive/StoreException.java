package idem.cli.archive;

import java.io.IOException;

/** A failure of an {@link ObjectStore}, or of what it holds, with a message that is fit for a user. */
public final class StoreException extends IOException {
    private final String answer;

    StoreException(String message) {
        this(message, "");
    }

    /** Takes what a server has answered, which begins with the code of its error. */
    StoreException(String message, String answer) {
        super(message);
        this.answer = answer;
    }

    /** Says whether the connection failed before an answer came. A server that is merely silent does not count. */
    boolean brokeOff() {
        return answer.matches("(?s)\\w*Exception\\b.*") && !answer.contains("TimeoutException");
    }

    boolean hasCode(String code) {
        return answer.startsWith(code + ":");
    }
}
