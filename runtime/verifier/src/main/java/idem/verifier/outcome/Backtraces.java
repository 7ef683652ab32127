package idem.verifier.outcome;

import static java.lang.invoke.MethodType.methodType;

import idem.verifier.ProgramLoader;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import idem.verifier.runtime.Exceptions;
import idem.verifier.suspension.ResumeCopy;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads an exception's stack and causes, past any methods that the program has overridden, and makes the stack the same
 * on both executors. That takes two steps. The executors' own frames are left out. And a node resumes a method without its
 * callers, so it {@link #addCallers adds those} as soon as the program has made or caught an exception, or that leaves the method.
 */
public final class Backtraces {
    /** No report shows more of one stack. */
    public static final int MOST_FRAMES = 256;

    private static final int MOST_LINKS = 16;
    private static final long CAUSE = Layout.of(Throwable.class).offsetOf("cause");
    private static final long STACK = Layout.of(Throwable.class).offsetOf("stackTrace");
    private static final MethodHandle READ_STACK = findReader();

    /** An exception, and the words that say what it is to the one before. */
    record Link(String role, Throwable thrown) {}

    private Backtraces() {}

    /**
     * Completes the stacks of {@code thrown} and its causes, where they end in a method that was resumed.
     *
     * @param running the method that was last resumed, and then its callers, by the names of their resume copies
     */
    public static void addCallers(Throwable thrown, Supplier<List<StackTraceElement>> running) {
        for (Link link : chainOf(thrown)) {
            List<StackTraceElement> stack = stackOf(link.thrown());
            if (!stack.isEmpty() && ResumeCopy.isOne(stack.getLast().getMethodName())) {
                complete(link.thrown(), stack, running.get());
            }
        }
    }

    static List<Link> chainOf(Throwable thrown) {
        List<Link> chain = new ArrayList<>();
        collect(new Link("", thrown), chain);
        return chain;
    }

    /** Returns the frames of the program, of the API, and of the JDK where one of those called it. */
    static List<String> framesOf(Throwable thrown) {
        List<StackTraceElement> stack = stackOf(thrown);
        List<String> frames = new ArrayList<>();
        if (!stack.isEmpty() && ResumeCopy.isOne(stack.getLast().getMethodName())) {
            frames.add("... and callers that are no longer known");
        }
        boolean isCalledByProgram = false;
        for (int i = stack.size() - 1; i >= 0; i--) {
            StackTraceElement frame = stack.get(i);
            boolean isJdk = frame.getModuleName() != null && frame.getFileName() != null;
            isCalledByProgram = isJdk ? isCalledByProgram : isProgram(frame) || isApi(frame);
            // As in plain Java, the class of a lambda is left out, unless nothing else says where a method reference
            // is.
            if (isCalledByProgram && !(isLambda(frame) && i > 0 && isProgram(stack.get(i - 1)))) {
                frames.add("at " + describe(frame));
            }
        }
        return frames.reversed().subList(0, Math.min(frames.size(), MOST_FRAMES));
    }

    /** If the JDK has kept the exception since another method ran, its callers can't be known. */
    private static void complete(Throwable thrown, List<StackTraceElement> stack, List<StackTraceElement> running) {
        StackTraceElement resumed = stack.getLast();
        if (running.getFirst().getClassName().equals(resumed.getClassName())
                && running.getFirst().getMethodName().equals(resumed.getMethodName())) {
            List<StackTraceElement> whole = new ArrayList<>(stack.subList(0, stack.size() - 1));
            whole.add(asOriginal(resumed));
            running.stream().skip(1).forEach(caller -> whole.add(asOriginal(caller)));
            RawFields.putReference(thrown, STACK, whole.toArray(StackTraceElement[]::new));
        }
    }

    @SuppressWarnings("ReferenceEquality") // A program's equals must not run.
    private static void collect(Link link, List<Link> chain) {
        if (chain.size() < MOST_LINKS && chain.stream().noneMatch(earlier -> earlier.thrown() == link.thrown())) {
            chain.add(link);
            if (RawFields.getReference(link.thrown(), CAUSE) instanceof Throwable cause) {
                collect(new Link("caused by ", cause), chain);
            }
            for (Throwable suppressed : link.thrown().getSuppressed()) {
                collect(new Link("with a suppressed ", suppressed), chain);
            }
        }
    }

    /** Returns the stack as far out as the program's outermost frame in the request that made the exception. */
    private static List<StackTraceElement> stackOf(Throwable thrown) {
        StackTraceElement[] stack;
        try {
            stack = (StackTraceElement[]) READ_STACK.invokeExact(thrown);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
        int end = 0;
        for (int i = 0; i < stack.length && !Exceptions.servesOnTop(stack[i]); i++) {
            end = isProgram(stack[i]) ? i + 1 : end;
        }
        return List.of(stack).subList(0, end);
    }

    /** Generated code has no lines. */
    private static boolean isProgram(StackTraceElement frame) {
        return ProgramLoader.NAME.equals(frame.getClassLoaderName())
                && frame.getFileName() != null
                && (frame.getLineNumber() > 0 || ResumeCopy.isOne(frame.getMethodName()));
    }

    private static boolean isApi(StackTraceElement frame) {
        return frame.getClassName().startsWith("idem.api.")
                && !frame.getClassName().startsWith("idem.api.spi.");
    }

    private static boolean isLambda(StackTraceElement frame) {
        return frame.getClassName().contains("$Lambda$");
    }

    private static String describe(StackTraceElement frame) {
        String location = Exceptions.location(String.valueOf(frame.getFileName()), frame.getLineNumber());
        return frame.getClassName() + "." + ResumeCopy.originalOf(frame.getMethodName()) + "("
                + (location.isEmpty() ? "no line" : location) + ")";
    }

    private static StackTraceElement asOriginal(StackTraceElement frame) {
        return new StackTraceElement(
                ProgramLoader.NAME,
                null,
                null,
                frame.getClassName(),
                ResumeCopy.originalOf(frame.getMethodName()),
                frame.getFileName(),
                frame.getLineNumber());
    }

    private static MethodHandle findReader() {
        try {
            return RawFields.trustedLookup()
                    .findVirtual(Throwable.class, "getOurStackTrace", methodType(StackTraceElement[].class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK's Throwable is not that of Java 25", e);
        }
    }
}
