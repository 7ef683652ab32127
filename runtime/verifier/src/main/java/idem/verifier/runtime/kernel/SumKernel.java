package idem.verifier.runtime.kernel;

import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Takes turns of a program's {@link idem.verifier.rewrite.SumLoop}, once vectors have been seen to be faster for it in this
 * JVM. Until the loop has done about as much work as compiling them would be, it only counts. Then it notes one call's
 * arguments, and has a {@link SumTrial} run on a thread of its own while the loop goes on as it was.
 */
public final class SumKernel {
    /** Shorter loops don't ask. */
    public static final int FEWEST_TURNS = 128;

    /**
     * Uses vectors from the first call, with no trial, so that tests can be sure of running them. It is off because they may be
     * slower, and at first always are. See {@code journal/finding-loops.md}.
     */
    private static final boolean EAGER = Boolean.getBoolean("idem.kernels.eager");

    /** In steps, which is about a fifth of a second. */
    private static final long WORK_BEFORE_TRIAL = 1L << 32;

    /** A trial may be lost to a busy compiler or to unusual arguments. Each one waits for eight times the work. */
    private static final int MOST_TRIALS = 4;

    private static final int MOST_KEPT = 256;
    private static final int NONE = -1;

    /** As the fewest turns, says that vectors are not to be used. */
    static final int NEVER = Integer.MAX_VALUE;

    private record Source(String captures, String steps) {}

    /** The copies of a method share a kernel, and so do later runs of the program. */
    private static final SequencedMap<Source, SumKernel> RECENT = new LinkedHashMap<>();

    private final Type[] captures;
    private final List<Step> steps;

    /** Threads may lose each other's counts, which only puts off the trial. */
    private long work;

    private int trials;
    private volatile boolean isCounting = !EAGER;
    private volatile @Nullable BlockSum vectors;

    /** Is used only by the thread of a trial, of which there is one at a time. */
    private @Nullable SumTrial trial;

    /** The shortest call for which vectors are faster. */
    private volatile int fewestTurns = NEVER;

    private SumKernel(Source source) {
        captures = Type.getArgumentTypes(source.captures());
        steps = Step.decode(source.steps());
        if (EAGER) {
            VectorUnit.HERE.ifPresent(unit -> {
                vectors = BlockSum.compile(captures, steps, unit);
                fewestTurns = unit.lanes();
            });
        }
    }

    /**
     * The bootstrap method of a call that gives the kernel.
     *
     * @param captures the descriptor of a method that takes them
     */
    public static synchronized CallSite link(
            Lookup caller, String name, MethodType type, String captures, String steps) {
        var source = new Source(captures, steps);
        SumKernel kernel = RECENT.computeIfAbsent(source, SumKernel::new);
        RECENT.putLast(source, kernel);
        if (RECENT.size() > MOST_KEPT) {
            RECENT.pollFirstEntry();
        }
        return new ConstantCallSite(MethodHandles.constant(SumKernel.class, kernel));
    }

    /** {@return how many turns to hand to {@link #add}, or a negative number if it is not to be called} */
    public int turnsToTake(int counter, int bound, int most) {
        int turns = Math.clamp((long) bound - counter - 1, 0, most);
        if (turns >= fewestTurns) {
            return turns & -Objects.requireNonNull(vectors).lanes();
        } else if (isCounting) {
            work += (long) turns * steps.size();
            return work >= (WORK_BEFORE_TRIAL << (3 * trials)) ? 0 : NONE;
        }
        return NONE;
    }

    /** {@return the sum after that many turns, from the counter {@code first}} With none, it starts a trial. */
    public double add(double sum, int first, int turns, long[] captured) throws Throwable {
        if (turns > 0) {
            return Objects.requireNonNull(vectors).add(sum, first, turns, captured);
        }
        startTrial(new SumTrial.Call(sum, first, captured));
        return sum;
    }

    private synchronized void startTrial(SumTrial.Call call) {
        if (isCounting) {
            isCounting = false;
            trials++;
            Thread.ofPlatform()
                    .name("kernel-trial")
                    .daemon()
                    .inheritInheritableThreadLocals(false)
                    .start(() -> VectorUnit.HERE.ifPresent(unit -> runTrial(unit, call)));
        }
    }

    private void runTrial(VectorUnit unit, SumTrial.Call call) {
        if (trial == null) {
            BlockSum compiled = BlockSum.compile(captures, steps, unit);
            MethodHandle scalars = new ScalarSum(unit.inside(), captures, steps).define(ScalarSum.TYPE);
            vectors = compiled;
            trial = new SumTrial(scalars, compiled, System::nanoTime, LockSupport::parkNanos);
        }
        boolean mayTryAgain = trial.run(call, fewest -> fewestTurns = fewest);
        isCounting = mayTryAgain && fewestTurns == NEVER && trials < MOST_TRIALS;
    }
}
