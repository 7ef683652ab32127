package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.cluster.warmup.Exercise;
import idem.engine.plan.Submission;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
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
    void aSoundProgramPasses() throws InterruptedException {
        assertThat(CheckProcess.objectionTo(sound.plan(), sound.originals())).isEmpty();
    }

    @Test
    void soItDoesIfTheFirstProcessIsKilled() throws InterruptedException {
        var killed = new AtomicBoolean();

        assertThat(CheckProcess.objectionTo(sound.plan(), sound.originals(), () -> {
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

            assertThat(CheckProcess.objectionTo(
                            sound.plan(),
                            sound.originals(),
                            () -> used.getAndSet(true) ? CheckProcess.start() : stopped))
                    .isEmpty();
        } finally {
            stopped.destroyForcibly();
        }
    }

    @Test
    void anObjectionComesBack() throws InterruptedException {
        assertThat(CheckProcess.objectionTo(
                        sound.plan(), submission(Nothing.class).originals()))
                .get()
                .asString()
                .startsWith("its class ")
                .endsWith("is not what the check makes of the program");
    }

    @Test
    void codeThatWasSentAheadVouchesOnlyForItself() throws IOException, InterruptedException {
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
    void aSpareProcessJudgesTheCodeThatItIsSentAndNotWhatItPractisedOn() throws IOException, InterruptedException {
        Submission other = submission(Nothing.class);

        assertThat(new CheckProcess(CheckProcess.startSpare(), other.originals()).finish(other.plan()))
                .isEmpty();
        assertThat(new CheckProcess(CheckProcess.startSpare(), other.originals()).finish(sound.plan()))
                .isPresent();
    }

    private static Submission submission(Class<? extends Program> program) {
        return Submission.inShards(Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY), 2);
    }
}
