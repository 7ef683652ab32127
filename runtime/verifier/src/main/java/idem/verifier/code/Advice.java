package idem.verifier.code;

import idem.verifier.classes.Table;
import idem.verifier.refusal.RefusalCode;
import java.util.List;

/** How to classify the use of a member that is not allowed, and what to suggest. See {@code advice.txt}. */
record Advice(RefusalCode code, String instead) {
    private static final List<String> ROWS = Table.rows(Advice.class, "advice.txt");

    static Advice about(String owner, String member) {
        for (String row : ROWS) {
            int bar = row.indexOf(" | ");
            String[] words = row.substring(0, bar).split(" ", -1);
            for (int i = 1; i < words.length; i++) {
                if (words[i].equals("*." + member) || (owner + "." + member).startsWith(words[i])) {
                    return new Advice(RefusalCode.valueOf(words[0]), row.substring(bar + 3));
                }
            }
        }
        return new Advice(
                RefusalCode.NOT_ALLOWED,
                "use the parts of the JDK that docs/determinism.md lists, or write the computation in the program.");
    }
}
