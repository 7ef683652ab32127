package idem.engine.plan;

import idem.api.spi.InputReader;
import idem.engine.ports.BlobRef;
import idem.verifier.logs.LogMessage;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the classes of the program that a node loaded last, so that its next run finds them compiled. It keeps only one program,
 * and only softly, since constants may be large and no run is charged for them. It is thread-safe.
 */
public final class ProgramCache {
    private volatile SoftReference<@Nullable ProgramClasses> latest = new SoftReference<>(null);

    private final Queue<ProgramClasses> setAside = new ConcurrentLinkedQueue<>();

    /** As {@link LoadedProgram#LoadedProgram(byte[], Consumer, Function)}. */
    public LoadedProgram load(
            byte[] encodedPlan, Consumer<LogMessage> log, Function<Map<String, List<BlobRef>>, InputReader> openInput) {
        return new LoadedProgram(encodedPlan, log, openInput, this::classesOf);
    }

    /** Has the next run load its classes anew, but keeps these for good. Unloading them would discard what was compiled with them. */
    public void setAsideLatest() {
        ProgramClasses classes = latest.get();
        if (classes != null) {
            classes.retire();
            setAside.add(classes);
        }
    }

    private ProgramClasses classesOf(Plan plan) {
        ProgramClasses kept = latest.get();
        if (kept != null && kept.canServe(plan)) {
            return kept;
        }
        var classes = new ProgramClasses(plan);
        latest = new SoftReference<>(classes);
        return classes;
    }
}
