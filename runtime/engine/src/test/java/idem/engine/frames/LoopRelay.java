package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.snapshot.NoExternals;
import idem.verifier.heap.StaticObjects;
import idem.verifier.runtime.kernel.Kernel;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One leg of a relay, in which each of {@code Models.java} is restored from a snapshot that a JVM with other vectors has
 * written in the middle of its loop.
 */
final class LoopRelay {
    private static final int STEPS = 2_000_000;

    private final LoadedProgram plain = LoadedProgram.ofResources("Models");
    private final LoadedProgram rewritten = LoopBenchmark.asInANode(plain);
    private final StaticObjects statics = StaticObjects.of(rewritten.classes, rewritten);

    private LoopRelay() {}

    /**
     * Takes the folder of snapshots, and whether this is the last leg. Any other suspends each model once a kernel has taken some
     * of its iterations. A model that ends is compared with plain Java. It prints the names of those that it has restored.
     */
    public static void main(String[] arguments) throws Exception {
        var relay = new LoopRelay();
        for (Method model : LoopBenchmark.modelsOf(relay.rewritten.loadClass(LoopBenchmark.CLASS))) {
            relay.run(model, Path.of(arguments[0], model.getName()), Boolean.parseBoolean(arguments[1]));
        }
    }

    /** The snapshot of a model that has ended is empty. */
    private void run(Method model, Path snapshot, boolean isLastLeg) throws Exception {
        boolean hasBegun = Files.exists(snapshot);
        if (hasBegun && Files.size(snapshot) == 0) {
            return;
        }
        long before = Kernel.iterationsTaken();
        var context = ContinuationContext.beginSlice(() -> !isLastLeg && Kernel.iterationsTaken() > before, 1);
        context.allowKernels();
        Object result;
        if (hasBegun) {
            System.out.println(model.getName());
            Object frames = new ImageReader(statics, List.of(Files.readAllBytes(snapshot))).readGraph(NoExternals.NONE);
            result = context.resume((Continuation) Objects.requireNonNull(frames), rewritten.resumePoints);
        } else {
            result = call(model);
        }
        if (context.suspending()) {
            var image = new ImageWriter(statics);
            image.writeGraph(context.takeContinuation(), NoExternals.NONE);
            Files.write(snapshot, image.finishAsOneBlob());
        } else {
            assertThat(result)
                    .as(model.getName())
                    .isEqualTo(call(plain.loadClass(LoopBenchmark.CLASS).getMethod(model.getName(), int.class)));
            Files.write(snapshot, new byte[0]);
        }
    }

    private static @Nullable Object call(Method model) throws ReflectiveOperationException {
        return model.invoke(model.getDeclaringClass().getConstructor().newInstance(), STEPS);
    }
}
