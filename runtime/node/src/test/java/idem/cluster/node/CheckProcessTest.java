package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.cluster.node.subprocess.CheckProcess;
import idem.cluster.node.subprocess.CheckQueue;
import idem.cluster.warmup.Exercise;
import idem.engine.plan.Submission;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A leader has another JVM check a program, which must come to the very same classes. */
class CheckProcessTest {
    private final Submission sound = submission(Exercise.class);

    public static final class Nothing implements Program {
        @Override
        public void wire(Wiring wiring) {}
    }

    @Test
    void aSoundProgramPasses() {
        assertThat(objectionTo(sound.plan(), sound.originals(), CheckProcess::start))
                .isEmpty();
    }

    @Test
    void soItDoesIfTheFirstProcessIsKilled() {
        var killed = new AtomicBoolean();

        assertThat(objectionTo(sound.plan(), sound.originals(), () -> {
                    Process process = CheckProcess.start();
                    return killed.getAndSet(true) ? process : process.destroyForcibly();
                }))
                .isEmpty();
    }

    @Test
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void orIfItIsStoppedForGood() throws IOException, InterruptedException {
        Process stopped = CheckProcess.start();
        try {
            assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + stopped.pid())
                            .start()
                            .waitFor())
                    .isZero();
            var used = new AtomicBoolean();

            assertThat(objectionTo(
                            sound.plan(),
                            sound.originals(),
                            () -> used.getAndSet(true) ? CheckProcess.start() : stopped))
                    .isEmpty();
        } finally {
            stopped.destroyForcibly();
        }
    }

    @Test
    void anObjectionComesBack() {
        assertThat(objectionTo(sound.plan(), submission(Nothing.class).originals(), CheckProcess::start))
                .get()
                .asString()
                .startsWith("its class ")
                .endsWith("is not what the check makes of the program");
    }

    @Test
    void codeThatWasSentAheadVouchesOnlyForItself() throws IOException {
        byte[] other = submission(Nothing.class).originals();
        try (var checks = new CheckQueue(true)) {
            checks.begin(sound.originals());
            assertThat(checks.objectionTo(sound.plan(), sound.originals())).isEmpty();
            checks.begin(sound.originals());
            assertThat(checks.objectionTo(sound.plan(), other)).isPresent();
            checks.begin(other);
            assertThat(checks.objectionTo(sound.plan(), other)).isPresent();
            checks.begin(new byte[] {1, 2, 3});
            assertThat(checks.objectionTo(sound.plan(), sound.originals())).isEmpty();
        }
    }

    @Test
    void aSpareProcessJudgesTheCodeThatItIsSentAndNotWhatItPractisedOn() {
        Submission other = submission(Nothing.class);

        assertThat(objectionTo(other.plan(), other.originals(), CheckProcess::startSpare))
                .isEmpty();
        assertThat(objectionTo(sound.plan(), other.originals(), CheckProcess::startSpare))
                .isPresent();
    }

    @Test
    void oneProcessGivesEachOfManyPlansItsOwnVerdict() throws IOException {
        Submission other = submission(Nothing.class);
        var started = new AtomicInteger();
        try (var checks = new CheckQueue(true, () -> {
            started.incrementAndGet();
            return CheckProcess.start();
        })) {
            for (int round = 0; round < 3; round++) {
                checks.begin(other.originals());
                assertThat(checks.objectionTo(sound.plan(), sound.originals())).isEmpty();
                assertThat(checks.objectionTo(other.plan(), sound.originals())).isPresent();
                assertThat(checks.objectionTo(other.plan(), other.originals())).isEmpty();
            }
        }
        assertThat(started).hasValue(1);
    }

    @Test
    void aProcessThatHasRefusedCodeEnds() throws IOException, InterruptedException {
        Process process = CheckProcess.start();
        try (var checks = new CheckQueue(true, () -> process)) {
            assertThat(checks.objectionTo(sound.plan(), new byte[] {1, 2, 3})).contains("a message can't be inflated");

            assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    private static Optional<String> objectionTo(byte[] plan, byte[] originals, CheckQueue.Starter starter) {
        try (var checks = new CheckQueue(true, starter)) {
            return checks.objectionTo(plan, originals);
        }
    }

    private static Submission submission(Class<? extends Program> program) {
        return Submission.inShards(Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY), 2);
    }
}
