package idem.engine.frames;

import idem.verifier.outcome.Backtraces;
import idem.verifier.program.Stacks;
import idem.verifier.runtime.Exceptions;
import idem.verifier.runtime.MachineFailures;
import idem.verifier.runtime.kernel.Workspace;
import idem.verifier.suspension.FrameHeader;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's link between the run loop and transformed code. The run loop calls a program's method plainly (not by
 * reflection), and then takes the continuation if the context is {@link #suspending()}. Every other call from the runtime
 * into a program, even to {@code toString()}, belongs between {@link #pin()} and {@link #unpin()}.
 *
 * <p>All runs share a thread, and an error can leave its context in any state: near the end of the stack, even a {@code
 * finally} block may not run. So each slice goes between {@link #beginSlice} and {@link #endSlice}, which trust nothing.
 */
public final class ContinuationContext {
    private static final int DEFAULT_QUANTUM = 256;
    private static final int MOST_SPACED_QUANTUM = 4096;
    private static final int REFUSAL_BACKOFF = 16;

    /** It is linked in advance, since {@link #endSlice} must not allocate. */
    private static final BooleanSupplier NEVER = Boolean.FALSE::booleanValue;

    private static final ThreadLocal<ContinuationContext> OF_OTHER_THREADS =
            ThreadLocal.withInitial(ContinuationContext::new);

    static {
        Exceptions.completeStacksWith(thrown -> current().addCallers(thrown));
    }

    private boolean suspending;
    private int fuel = DEFAULT_QUANTUM;
    private int leastQuantum = DEFAULT_QUANTUM;
    private int quantum = DEFAULT_QUANTUM;
    private int pins;

    /** The one field that other threads write. */
    private volatile boolean nudged;

    private BooleanSupplier yieldTest = NEVER;

    /** How many {@link idem.verifier.rewrite.Entrances} may be on the stack. While there are none, every frame can save itself. */
    private long doubts;

    private final Continuation saved = new Continuation(32, 32);

    /** The frames that {@link #resume} has not run yet. */
    private @Nullable Continuation outer;

    /** The method that was last taken off {@link #outer}. */
    private String resumed = "";

    private @Nullable Object calleeResult;
    private @Nullable Throwable calleeFailure;

    private @Nullable Workspace workspace;

    ContinuationContext() {}

    public static ContinuationContext current() {
        return Thread.currentThread() instanceof ProgramThread thread ? thread.context : OF_OTHER_THREADS.get();
    }

    /** Returns the calling thread's context, with nothing left on it of whatever ran before. */
    public static ContinuationContext beginSlice(BooleanSupplier yieldTest, int quantum) {
        ContinuationContext context = current();
        context.endSlice();
        context.setYieldTest(yieldTest);
        context.setQuantum(quantum);
        return context;
    }

    /** Lets go of all that a slice has left, however it ended. It allocates nothing. */
    public void endSlice() {
        suspending = false;
        pins = 0;
        yieldTest = NEVER;
        doubts = 0;
        saved.clear();
        outer = null;
        calleeResult = null;
        calleeFailure = null;
    }

    /** Sets how many polls pass between two yield tests. */
    public void setQuantum(int polls) {
        leastQuantum = polls;
        quantum = polls;
        fuel = polls;
    }

    /** Lets more polls pass between yield tests while those come {@code tooSoon}, as they do in a tight loop. */
    public void spacePolls(boolean tooSoon) {
        boolean mayGrow = quantum < mostSpaced(quantum);
        quantum = !tooSoon ? leastQuantum : mayGrow ? 2 * quantum : quantum;
        fuel = quantum;
    }

    /** {@return how far a quantum may grow in a tight loop} One below the default is a test's, which wants to be asked that often. */
    public static int mostSpaced(int quantum) {
        return quantum < DEFAULT_QUANTUM ? quantum : Math.max(quantum, MOST_SPACED_QUANTUM);
    }

    /** Sets what decides whether running code is pre-empted. It may throw an error to abort that code. */
    public void setYieldTest(BooleanSupplier test) {
        yieldTest = test;
    }

    /** Makes the very next poll ask the yield test. */
    public void pollSoon() {
        fuel = 0;
    }

    /** Lets the yield test abort code that is blocked where it can't be suspended. The next poll asks again. */
    public void pollWhileBlocked() {
        var _ = refuelAndAsk();
        pollSoon();
    }

    void allowKernels() {
        workspace = new Workspace();
    }

    void nudge() {
        nudged = true;
    }

    /** Forbids suspension until the matching {@link #unpin()}, which belongs in a {@code finally} block. */
    public void pin() {
        pins++;
    }

    public void unpin() {
        pins--;
    }

    /**
     * {@return whether the calling leaf, {@code Future.get} or {@code Idem.serve}, may suspend} The answer means nothing
     * elsewhere.
     */
    public boolean canSuspend() {
        if (pins > 0) {
            return false;
        }
        if (doubts > 0 && StackCheck.allFramesCanSuspend()) {
            doubts = 0;
        }
        return doubts == 0;
    }

    /** Called by a leaf that must wait, which then returns any value. Resuming calls the leaf again. */
    public void suspend() {
        if (!canSuspend()) {
            throw new InternalError("cannot wait under a JDK method, a constructor or an initializer;"
                    + " the wait's guard should have stopped it");
        }
        suspending = true;
    }

    public boolean suspending() {
        return suspending;
    }

    /** Ends a suspension, once the call into the program has returned, and leaves the context free for other work. */
    public Continuation takeContinuation() {
        if (!suspending) {
            throw new IllegalStateException("the context is not suspending, so it has no continuation");
        }
        Continuation continuation = saved.pourOnto(outer);
        outer = null;
        suspending = false;
        // A recursion that is suspended now and then never fills the thread's stack, but must not take the whole heap.
        if (continuation.sizeBytes() > Stacks.BYTES) {
            throw new StackOverflowError("in suspended frames, at " + continuation.location());
        }
        return continuation;
    }

    /**
     * Continues suspended frames one at a time, innermost first, handing each one's result or exception to the next. It
     * throws whatever the outermost method throws, checked or not. A machine's failure is handed to no frame.
     *
     * @return the outermost method's result; null if that is void, or if the context is suspending again
     */
    public @Nullable Object resume(Continuation continuation, ResumePoints program) {
        outer = continuation;
        while (!continuation.isEmpty()) {
            resumed = (String) Objects.requireNonNull(continuation.popReference());
            var copy = program.find(resumed);
            int site = FrameHeader.site(continuation.popWord());
            try {
                calleeResult = (Object) copy.invokeExact(this, site);
            } catch (Throwable thrown) {
                requireProgramsOwn(thrown);
                addCallers(thrown);
                calleeFailure = thrown;
            }
            if (suspending) {
                return null;
            }
        }
        outer = null;
        return calleeOutcome();
    }

    /** Adds to an exception's stack the callers that are still suspended. */
    public void addCallers(Throwable thrown) {
        Continuation callers = outer;
        if (callers != null) {
            Backtraces.addCallers(thrown, () -> callers.stackBeneath(resumed));
        }
    }

    /** Returns only if what a call into the program has thrown is the program's own exception, and not the machine's. */
    public void requireProgramsOwn(Throwable thrown) {
        MachineFailures.rethrowAnyIn(thrown);
        if (suspending) {
            throw new InternalError("the machine failed while frames were being saved", thrown);
        }
    }

    /**
     * Runs {@code action}, which may call into the program and take its continuation, on top of the code that is running.
     * That code's own frames stay out of the continuation, and its handlers see nothing that the action throws.
     */
    public void interpose(Runnable action) {
        Continuation callers = outer;
        outer = null;
        try {
            action.run();
        } catch (RuntimeException e) {
            throw new InternalError("the engine failed between two of the program's frames", e);
        } finally {
            outer = callers;
        }
    }

    // The rest is for transformed code only.

    /** {@return whether the caller must now save its frame and return} */
    public boolean poll() {
        // Without SplitIfBlocks, each inlined method that returns a boolean costs the program's loop another test.
        return (--fuel <= 0 || nudged) && preempt();
    }

    /** Polls in a method that cannot save its frame, so that it can still be aborted. */
    public void pollInPlace() {
        if (--fuel <= 0 || nudged) {
            var _ = refuelAndAsk();
        }
    }

    /** {@return null unless this thread may run loops in vectors} */
    public @Nullable Workspace workspace() {
        return workspace;
    }

    /** Begins an initializer, or a method that the JDK may have called. The next attempt to suspend looks at the stack. */
    public void doubt() {
        doubts++;
    }

    /** Precedes each return of a method that began with {@link #doubt}. */
    public void endDoubt() {
        if (doubts > 0) {
            doubts--;
        }
    }

    public void beginFrame(String method, long header) {
        saved.pushReference(method);
        saved.pushWord(header);
    }

    public void saveWord(long word) {
        saved.pushWord(word);
    }

    public void saveReference(@Nullable Object reference) {
        saved.pushReference(reference);
    }

    public long loadWord() {
        return Objects.requireNonNull(outer).popWord();
    }

    public @Nullable Object loadReference() {
        return Objects.requireNonNull(outer).popReference();
    }

    /** Stands in for the call that a resumed frame was making: returns or throws what its callee did. */
    public @Nullable Object calleeOutcome() {
        Object result = calleeResult;
        Throwable failure = calleeFailure;
        calleeResult = null;
        calleeFailure = null;
        if (failure != null) {
            ContinuationContext.<RuntimeException>rethrow(failure);
        }
        return result;
    }

    private boolean preempt() {
        if (!refuelAndAsk() || pins > 0) {
            return false;
        }
        if (!canSuspend()) {
            // The JDK's frame may stay for long, and looking is dear. A quantum of one still means every poll.
            fuel = Math.clamp((quantum - 1L) * REFUSAL_BACKOFF, 1, Integer.MAX_VALUE);
            return false;
        }
        suspending = true;
        return true;
    }

    private boolean refuelAndAsk() {
        if (nudged) {
            nudged = false;
        }
        fuel = quantum;
        return yieldTest.getAsBoolean();
    }

    @SuppressWarnings("unchecked") // Erasure lets a program's checked exception pass through undeclared.
    private static <T extends Throwable> void rethrow(Throwable failure) throws T {
        throw (T) failure;
    }
}
