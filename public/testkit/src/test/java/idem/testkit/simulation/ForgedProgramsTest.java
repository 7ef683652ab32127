package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.corpus.Corpus;
import idem.engine.plan.SecondCheck;
import idem.engine.plan.Submission;
import idem.testkit.simulation.Floods.Source;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.Originals;
import idem.verifier.program.WiredObject;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** What a client with an altered check could send is refused by the leader, or else fails as its hosts load it. */
class ForgedProgramsTest {
    @Test
    void aProgramThatPassedOnceGivesTheSameClassesAgain() {
        assertThat(Corpus.accepted())
                .allSatisfy(program -> assertThat(objectionTo(check(program))).isEmpty());
    }

    @Test
    void codeThatFailsTheCheckIsRefusedForThat() {
        CheckedProgram sound = check(Pair.class);
        String name = Timed.class.getName();
        var classFiles = new TreeMap<>(sound.originals().classFiles());
        classFiles.put(
                name.replace('.', '/') + ".class",
                Objects.requireNonNull(ProgramSource.ofClass(Timed.class).classFile(name)));

        assertThat(objectionTo(with(sound, sound.objects(), new Originals(name, classFiles, List.of()))))
                .get()
                .asString()
                .startsWith("clock at ForgedProgramsTest.java");
    }

    @Test
    void soIsCodeThatWasNotMadeFromWhatCameWithIt() {
        CheckedProgram sound = check(Pair.class);

        assertThat(objectionTo(with(sound, sound.objects(), check(Idle.class).originals())))
                .get()
                .asString()
                .contains("is not what the check makes of the program");
    }

    @Test
    void soAreTwoPublishersOfOneResult() {
        assertThat(objectionTo(forge(object ->
                        with(object, object.senders(), object.patterns().isEmpty() ? List.of() : List.of("*")))))
                .contains("both left and right could publish the same result");
    }

    @Test
    void aPublisherThatThePlanHidesFailsTheRun() {
        assertFails(object -> with(object, object.senders(), List.of()), "does not say who publishes");
    }

    @Test
    void soDoSendersThatRace() {
        assertFails(
                object -> object.name().equals("idle") ? with(object, new int[] {0, 1}, List.of()) : object,
                "idle serves in arrival order, but has 2 senders");
    }

    @Test
    void soDoesStateThatNoCheckedWiringCouldMake() {
        Object[] smuggled = {new ProcessBuilder()};
        var simulation = new Simulation(
                new Subject(() -> forge(object -> holding(object, smuggled))), Conditions.standard(3), 1);
        var _ = simulation.finish();

        assertThat(simulation.cluster.log.state().error())
                .contains("holds a java.lang.ProcessBuilder, which no node takes");
    }

    private static void assertFails(UnaryOperator<WiredObject> change, String why) {
        var simulation = new Simulation(new Subject(() -> forge(change)), Conditions.standard(3), 1);
        var _ = simulation.finish();

        assertThat(simulation.cluster.log.state().error()).contains("fails the check", why);
    }

    private static Optional<String> objectionTo(CheckedProgram program) {
        Submission submission = Submission.inShards(program, 2);
        return SecondCheck.objectionTo(submission.plan(), submission.originals());
    }

    private static CheckedProgram check(Class<? extends Program> program) {
        return Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
    }

    private static CheckedProgram forge(UnaryOperator<WiredObject> change) {
        CheckedProgram sound = check(Pair.class);
        return with(sound, sound.objects().stream().map(change).toList(), sound.originals());
    }

    private static CheckedProgram with(CheckedProgram program, List<WiredObject> objects, Originals originals) {
        return new CheckedProgram(
                program.classes(),
                program.suspendable(),
                program.loader(),
                program.statics(),
                objects,
                program.requests(),
                program.input(),
                program.warnings(),
                originals,
                program.wiringInput());
    }

    private static WiredObject with(WiredObject object, int[] senders, List<String> patterns) {
        return new WiredObject(object.name(), object.type(), object.state(), object.statics(), senders, patterns);
    }

    private static WiredObject holding(WiredObject object, Object[] statics) {
        return new WiredObject(
                object.name(), object.type(), object.state(), statics, object.senders(), object.patterns());
    }

    public static final class Pair implements Program {
        @Override
        public void wire(Wiring wiring) {
            for (String name : List.of("left", "right")) {
                Publisher results = wiring.publisher(name);
                wiring.create(name, Source.class, () -> results.publish(name, ""))
                        .start();
            }
            wiring.create("idle", Source.class, () -> {}).start();
        }
    }

    public static final class Idle implements Program {
        @Override
        public void wire(Wiring wiring) {}
    }

    public static final class Timed implements Program {
        @Override
        public void wire(Wiring wiring) {
            var _ = wiring.publisher("at-" + System.nanoTime());
        }
    }
}
