package idem.verifier.outcome;

import idem.verifier.program.CheckedProgram;
import idem.verifier.program.WiredPublisher;
import java.util.Optional;

/**
 * A <em>tape</em> is a result that holds the requests which one wired object served, and its replies, in the order of its history.
 * It is little-endian words, and its values are as {@code docs/receipt.md} has them. Tapes are kept for good, so this never changes.
 *
 * <pre>
 * request   sender | length:15, has a future:1, method:16 | arguments
 * reply     REPLY  | length:15, 0:17                      | value
 * </pre>
 *
 * If the length is {@link #LONG}, the next word has it. A reply answers the latest request that has a future and no reply yet.
 */
public final class TapeFormat {
    public static final int REPLY = -2;
    public static final int HAS_FUTURE = 1 << 16;
    public static final int LENGTH_SHIFT = 17;
    public static final int LONG = 0x7FFF;

    public static final String FOLDER = "idem-audit/";

    /** Each object's tape is a result, of which the control group keeps a record for good. */
    private static final int MOST_AUDITED_OBJECTS = 100_000;

    private TapeFormat() {}

    /** An object that served nothing has no tape. */
    public static String nameOf(long object) {
        return FOLDER + object;
    }

    public static boolean isTape(String result) {
        return result.startsWith(FOLDER);
    }

    /** Says why a run of a program can't keep a tape of each object, if so. */
    public static Optional<String> objectionToAuditOf(CheckedProgram program) {
        if (program.objects().size() > MOST_AUDITED_OBJECTS) {
            return Optional.of("--audit keeps a file for each wired object, and takes " + MOST_AUDITED_OBJECTS
                    + " at most, but the program has " + program.objects().size() + "; use --confirm instead");
        }
        return program.objects().stream()
                .flatMap(object -> object.patterns().stream())
                .filter(pattern -> WiredPublisher.overlap(pattern, FOLDER + "*"))
                .findAny()
                .map(_ -> "--audit keeps its files in " + FOLDER
                        + ", where the program may publish too; narrow its publishers' patterns");
    }
}
