package idem.reference;

import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares what one object serves and replies with its own tape. */
final class TapeFollower {
    private TapeEntry next;
    private long served;
    private @Nullable String difference;

    TapeFollower(IntBuffer tape) {
        next = new TapeEntry(tape, 0);
    }

    void began(Request request) {
        served++;
        expect(next.is(request), "serves another request than its tape has, as its request ");
    }

    void replied(Words reply) {
        expect(
                next.exists() && next.isReply() && Arrays.equals(next.words(), reply.words()),
                "gives another reply than its tape has, after its request ");
    }

    /** Ask at the end. The answer follows the object's name. */
    Optional<String> difference() {
        return Optional.ofNullable(difference)
                .or(() -> Optional.of("stops short of its tape's end, after its request " + served)
                        .filter(_ -> next.exists()));
    }

    private void expect(boolean isSame, String complaint) {
        if (difference == null && isSame) {
            next = next.next();
        } else if (difference == null) {
            difference = complaint + served;
        }
    }
}
