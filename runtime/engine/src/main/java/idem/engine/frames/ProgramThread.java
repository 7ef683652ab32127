package idem.engine.frames;

import idem.verifier.program.Stacks;

/** A thread with a stack for program code, on which {@link ContinuationContext#current()} is a field load. */
public final class ProgramThread extends Thread {
    final ContinuationContext context = new ContinuationContext();

    public ProgramThread(Runnable task, String name) {
        super(null, task, name, Stacks.BYTES);
    }

    /**
     * Lets this thread, which has not started, run loops in vectors. How often a loop polls then depends on the processor and
     * on when its kernel was compiled, so a simulation that did this could not be replayed from its seed.
     */
    public void allowKernels() {
        context.allowKernels();
    }

    /**
     * Makes this thread's next poll ask the yield test. Polls are only counted, and a counted loop or a call of the JDK may
     * put seconds between two of them. Any thread may call it.
     */
    public void nudge() {
        context.nudge();
    }
}
