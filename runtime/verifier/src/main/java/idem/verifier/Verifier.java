package idem.verifier;

import idem.api.Input;
import idem.api.InvalidInputException;
import idem.api.Program;
import idem.verifier.code.CheckedCode;
import idem.verifier.code.CodeCheck;
import idem.verifier.graph.Interfaces;
import idem.verifier.graph.Node;
import idem.verifier.graph.Origins;
import idem.verifier.graph.Publishers;
import idem.verifier.graph.Senders;
import idem.verifier.graph.SentTrees;
import idem.verifier.graph.Spawns;
import idem.verifier.heap.StaticObjects;
import idem.verifier.input.RecordedInput;
import idem.verifier.program.CheckedClasses;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.Originals;
import idem.verifier.program.PassedCode;
import idem.verifier.program.Stacks;
import idem.verifier.program.WiredObject;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusedException;
import idem.verifier.suspension.Suspendable;
import idem.verifier.wiring.WiringRun;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** The determinism check, from a program's class files to its wired objects. It has no off switch. */
public final class Verifier {
    public static final Duration DEFAULT_LIMIT = Duration.ofSeconds(Long.getLong("idem.check.seconds", 60));
    private static final Duration LIMIT_FOR_CODE = DEFAULT_LIMIT.multipliedBy(10);

    private final ProgramSource source;
    private final RecordedInput input;
    private final Confinement confinement;
    private volatile List<Refusal> codeRefusals = List.of();

    private Verifier(ProgramSource source, Input input, Confinement confinement) {
        this.source = source;
        this.input = new RecordedInput(input, files -> {
            if (codeRefusals.isEmpty()) {
                source.keptFileListener().accept(files);
            }
        });
        this.confinement = confinement;
    }

    /**
     * Checks a program's code, runs its wiring on {@code input}, and checks the graph. It gives up after a minute, or
     * after as many seconds as the system property {@code idem.check.seconds} says. Seconds in which the wiring is
     * getting through an {@link idem.api.InputFile} don't count.
     *
     * @throws RefusedException if the program can't be shown to be deterministic
     * @throws InvalidInputException if the wiring refuses the input
     * @throws BadProgramException if the code is malformed, or the wiring throws, loops, or runs out of memory or stack
     * @throws UnsuitableJvmException if this JVM was started with a setting that a program could notice
     */
    public static CheckedProgram check(ProgramSource source, Input input) {
        return check(source, input, DEFAULT_LIMIT);
    }

    /** Does as {@link #check(ProgramSource, Input)}, but gives up after {@code limit}. */
    public static CheckedProgram check(ProgramSource source, Input input, Duration limit) {
        JvmSettings.require();
        Confinement confinement = new Confinement(limit);
        Verifier verifier = new Verifier(source, input, confinement);
        try {
            return confinement.run(verifier::checkAll);
        } catch (BadProgramException | InvalidInputException e) {
            // Refused code is wired only to find more to report, and its refused methods throw.
            throw verifier.codeRefusals.isEmpty() ? e : new RefusedException(verifier.codeRefusals);
        }
    }

    /**
     * Checks again the code that another check has read, and gives the same classes. It needs no input, and runs none of
     * the program, so only the size of the code decides how long it takes.
     *
     * @throws RefusedException if the code can't be shown to be deterministic
     * @throws BadProgramException if it is malformed, or the memory runs out
     */
    public static CheckedClasses checkCode(Originals originals) {
        Confinement confinement = new Confinement(LIMIT_FOR_CODE);
        Verifier verifier = new Verifier(ProgramSource.of(originals), MemoryInput.EMPTY, confinement);
        return confinement.run(verifier::checkUnwired);
    }

    /** Checks only the code, for a program that another process will check again and wire. It throws as {@link #checkCode} does. */
    public static PassedCode pass(ProgramSource source) {
        Confinement confinement = new Confinement(LIMIT_FOR_CODE);
        CheckedCode code = confinement.run(new Verifier(source, MemoryInput.EMPTY, confinement)::readCode);
        if (!code.refusals().isEmpty()) {
            throw new RefusedException(code.refusals());
        }
        return new PassedCode(source.originals(), code.classes(), code.warnings());
    }

    private CheckedClasses checkUnwired() {
        CheckedCode code = readCode();
        ProgramLoader loader = Polls.stoppableLoader(code.classes());
        Interfaces interfaces = new Interfaces();
        if (codeRefusals.isEmpty()) {
            judgeSpawns(code, loader, interfaces);
        }
        List<Refusal> refusals = codeRefusals.isEmpty() ? interfaces.refusals() : codeRefusals;
        if (!refusals.isEmpty()) {
            throw new RefusedException(refusals);
        }
        return new CheckedClasses(code.classes(), Suspendable.transform(code.classes()), loader);
    }

    private CheckedCode readCode() {
        CheckedCode code = CodeCheck.check(source.entryClass(), source::classFile, source::isPackedAsLibrary);
        codeRefusals = code.refusals();
        if (!code.loadable()) {
            throw new RefusedException(codeRefusals);
        }
        return code;
    }

    private void judgeSpawns(CheckedCode code, ProgramLoader loader, Interfaces interfaces) {
        List<byte[]> classFiles = code.classes().keySet().stream()
                .map(source::classFile)
                .filter(Objects::nonNull)
                .toList();
        var origins = new Origins(classFiles, code::reaches, loader);
        new Spawns(loader, interfaces).judge(origins);
        SentTrees.judge(origins, interfaces);
    }

    private CheckedProgram checkAll() {
        CheckedCode code = readCode();
        var suspendable = new FutureTask<>(() -> makeSuspendable(code));
        if (codeRefusals.isEmpty()) {
            Thread.ofPlatform()
                    .name("idem-suspendable")
                    .stackSize(Stacks.BYTES)
                    .daemon()
                    .start(suspendable);
            source.passedCode().complete(source.originals());
        }
        try {
            return wire(code, suspendable, false);
        } catch (RefusedException _) {
            // Wiring is deterministic, so a second run makes the same mistakes, and can afford to note their lines.
            return wire(code, suspendable, true);
        }
    }

    private CheckedProgram wire(CheckedCode code, Future<SortedMap<String, byte[]>> suspendable, boolean traced) {
        confinement.enter("loading the program");
        ProgramLoader loader = Polls.stoppableLoader(code.classes());
        for (String name : code.classes().keySet()) {
            verify(name, loader);
        }
        confinement.enter("a static initializer");
        StaticObjects statics = StaticObjects.of(code.classes(), loader);
        confinement.enter("the wiring");
        WiringRun run = WiringRun.of(
                () -> instantiate(loader),
                input,
                statics,
                traced,
                new WiringRun.Listener(
                        confinement::noteProgress,
                        confinement.reads(),
                        traced || !codeRefusals.isEmpty() ? _ -> {} : source.keptFileListener()),
                confinement::newHelper);

        confinement.enter("checking the graph");
        Interfaces interfaces = new Interfaces();
        interfaces.judge(run.nodes());
        judgeSpawns(code, loader, interfaces);
        Senders senders = new Senders(run.nodes());
        List<Refusal> refusals = new ArrayList<>(codeRefusals);
        refusals.addAll(run.refusals());
        refusals.addAll(interfaces.refusals());
        refusals.addAll(senders.races());
        refusals.addAll(Publishers.conflicts(run.nodes()));
        if (!refusals.isEmpty()) {
            throw new RefusedException(refusals.stream().distinct().toList());
        }
        List<WiredObject> objects = new ArrayList<>(run.nodes().size());
        for (Node node : run.nodes()) {
            objects.add(new WiredObject(
                    node.name(),
                    node.type(),
                    node.state(),
                    node.statics(),
                    senders.of(objects.size()),
                    patternsOf(node)));
        }
        confinement.enter("making the code suspendable");
        return new CheckedProgram(
                code.classes(),
                await(suspendable),
                loader,
                statics,
                objects,
                run.requests(),
                run.input(),
                code.warnings(),
                source.originals(),
                input);
    }

    private static List<String> patternsOf(Node node) {
        return node.publishers().isEmpty()
                ? List.of()
                : node.publishers().stream()
                        .flatMap(publisher -> publisher.patterns().stream())
                        .toList();
    }

    private static SortedMap<String, byte[]> makeSuspendable(CheckedCode code) {
        SortedMap<String, byte[]> suspendable = Suspendable.transform(code.classes());
        // Only nodes run these, and the JVM's verdict on them must not wait until then.
        ProgramLoader trial = new ProgramLoader(suspendable);
        suspendable.keySet().forEach(name -> verify(name, trial));
        return suspendable;
    }

    /** Throws what the step threw, as if it had run on this thread. */
    private static <T> T await(Future<T> step) {
        try {
            return step.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException thrown ? thrown : new IllegalStateException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the check was interrupted");
        }
    }

    /** Has the JVM verify a class now, so that no code runs in a program of which any part is malformed. */
    private static void verify(String name, ClassLoader loader) {
        try {
            // Listing a class's fields links it, without initializing it.
            var _ = Class.forName(name, false, loader).getDeclaredFields();
        } catch (ClassNotFoundException e) {
            throw new LinkageError(name, e);
        }
    }

    private Program instantiate(ClassLoader loader) {
        try {
            Constructor<? extends Program> constructor = Class.forName(source.entryClass(), true, loader)
                    .asSubclass(Program.class)
                    .getDeclaredConstructor();
            constructor.setAccessible(true);
            return constructor.newInstance();
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException thrown ? thrown : new IllegalStateException(e.getCause());
        } catch (ReflectiveOperationException | ClassCastException e) {
            throw new BadProgramException(
                    source.entryClass() + " must be a public class that implements " + Program.class.getName()
                            + ", with a public constructor that takes no arguments",
                    e);
        }
    }
}
