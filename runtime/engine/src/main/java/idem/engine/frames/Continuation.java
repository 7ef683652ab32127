package idem.engine.frames;

import idem.verifier.classes.ApiLibrary;
import idem.verifier.outcome.Backtraces;
import idem.verifier.runtime.Exceptions;
import idem.verifier.suspension.FrameHeader;
import idem.verifier.suspension.ResumeCopy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The live values of suspended frames. It is plain data: a field-by-field copy can be resumed in any JVM that has the
 * same transformed program. Resuming uses it up.
 *
 * <pre>
 * Two stacks, with the innermost frame on top of both. One frame, from the top down:
 *   words       a {@link FrameHeader}, then each primitive as raw bits
 *   references  the method's name, then each reference
 * </pre>
 */
public final class Continuation {
    private static final int MOST_KEPT_SLOTS = 4096;
    private static final long[] NO_WORDS = {};
    private static final Object[] NO_REFERENCES = {};

    private long[] words;
    private int wordCount;
    private @Nullable Object[] references;
    private int referenceCount;

    Continuation(int wordCapacity, int referenceCapacity) {
        words = new long[wordCapacity];
        references = new Object[referenceCapacity];
    }

    /** {@return where the innermost frame of the program's own stopped, such as {@code Book.java:12}, or the empty string} */
    public String location() {
        return innermost(Backtraces.MOST_FRAMES).stream()
                .filter(frame -> !ApiLibrary.contains(frame.getClassName()))
                .findFirst()
                .map(frame -> Exceptions.location(String.valueOf(frame.getFileName()), frame.getLineNumber()))
                .orElse("");
    }

    /** Lists {@code resumed}, whose frame has just been taken off, and then the innermost of these frames. */
    List<StackTraceElement> stackBeneath(String resumed) {
        List<StackTraceElement> stack = innermost(Backtraces.MOST_FRAMES);
        stack.addFirst(element(resumed, 0));
        return stack;
    }

    private List<StackTraceElement> innermost(int most) {
        List<StackTraceElement> frames = new ArrayList<>();
        int reference = referenceCount - 1;
        for (int word = wordCount - 1; word >= 0 && frames.size() < most; ) {
            long header = words[word];
            frames.add(element((String) Objects.requireNonNull(references[reference]), FrameHeader.line(header)));
            word -= 1 + FrameHeader.primitives(header);
            reference -= 1 + FrameHeader.references(header);
        }
        return frames;
    }

    private static StackTraceElement element(String method, int line) {
        String[] parts = ResumeCopy.parts(method);
        return new StackTraceElement(parts[0], parts[1], parts[2], line);
    }

    /** {@return about how much of a stack these frames would fill} */
    long sizeBytes() {
        return ((long) wordCount + referenceCount) * Long.BYTES;
    }

    boolean isEmpty() {
        return wordCount == 0;
    }

    /** Drops any frames, and the room that a deep stack needed. It allocates nothing, since the heap may be full. */
    void clear() {
        if (wordCount + referenceCount > 0 || words.length + references.length > MOST_KEPT_SLOTS) {
            words = NO_WORDS;
            wordCount = 0;
            references = NO_REFERENCES;
            referenceCount = 0;
        }
    }

    void pushWord(long word) {
        if (wordCount == words.length) {
            words = Arrays.copyOf(words, 2 * wordCount + 1);
        }
        words[wordCount++] = word;
    }

    void pushReference(@Nullable Object reference) {
        if (referenceCount == references.length) {
            references = Arrays.copyOf(references, 2 * referenceCount + 1);
        }
        references[referenceCount++] = reference;
    }

    long popWord() {
        return words[--wordCount];
    }

    @Nullable
    Object popReference() {
        Object reference = references[--referenceCount];
        references[referenceCount] = null;
        return reference;
    }

    /**
     * Empties this stack onto {@code outer}, or onto a new one. That reverses it, so what was saved first (the innermost
     * frame, header first) is loaded first.
     */
    Continuation pourOnto(@Nullable Continuation outer) {
        Continuation target = outer != null ? outer : new Continuation(wordCount, referenceCount);
        while (wordCount > 0) {
            target.pushWord(popWord());
        }
        while (referenceCount > 0) {
            target.pushReference(popReference());
        }
        return target;
    }
}
