package idem.verifier.refusal;

import java.util.List;

/**
 * One reason why a program can't be shown to be deterministic.
 *
 * @param location a source line, as {@code Book.java:12}, or a class's name where no line is known
 * @param problem what is wrong, in one sentence
 * @param chain how the program gets there, a step a line: the calls, the racing senders, or the path through a type
 * @param advice what to write instead
 */
public record Refusal(RefusalCode code, String location, String problem, List<String> chain, String advice) {
    public Refusal {
        chain = List.copyOf(chain);
    }

    /** Says in one line where it is, and what. */
    public String headline() {
        return location + ": " + problem + " [" + code.label() + "]";
    }

    /** Explains the refusal over several lines, without a final line break. */
    public String describe() {
        StringBuilder text = new StringBuilder(headline());
        chain.forEach(step -> text.append("\n    ").append(step));
        return text.append("\n  Instead: ").append(advice).toString();
    }
}
