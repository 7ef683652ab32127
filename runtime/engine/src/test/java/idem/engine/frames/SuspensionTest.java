package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Future;
import idem.api.Sender;
import idem.api.spi.Activity;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Where code polls, where it may be suspended, and what its continuation holds. */
class SuspensionTest {
    private static final LoadedProgram PLAIN = LoadedProgram.ofResources("Frames", "Bounded", "Endless", "UnderTheJdk");
    private static final LoadedProgram PROGRAM = PLAIN.transformed();

    private static final class Abort extends Error {
        private static final long serialVersionUID = 1;
    }

    /** An object whose first {@code serve} finds no request yet. */
    private static final class WaitingOnce extends Activity {
        private final List<Sender> asked;

        WaitingOnce(List<Sender> asked) {
            this.asked = asked;
        }

        @Override
        public void serve(Sender sender) {
            asked.add(sender);
            if (asked.size() == 1) {
                ContinuationContext.current().suspend();
            }
        }

        @Override
        public boolean canWait() {
            return true;
        }

        @Override
        public Object self() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Future<?> task(Function<?, ?> function, @Nullable Object argument) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Object spawn(Class<?> type, Function<?, ?> constructor, @Nullable Object argument) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int nextIdentity() {
            return 0;
        }

        @Override
        public @Nullable Object[] statics(int groups) {
            throw new UnsupportedOperationException();
        }
    }

    static List<String> bounded() throws ClassNotFoundException {
        return PLAIN.cases("Bounded");
    }

    static List<String> endless() throws ClassNotFoundException {
        return PLAIN.cases("Endless");
    }

    static List<String> underTheJdk() throws ClassNotFoundException {
        return PLAIN.cases("UnderTheJdk");
    }

    @ParameterizedTest
    @MethodSource("bounded")
    void countedArithmeticNeverPolls(String name) {
        assertThat(new Trial(false).run(PROGRAM, name).yieldTests).isZero();
    }

    @ParameterizedTest
    @MethodSource("endless")
    void codeThatMayNeverEndCanBeAborted(String name) {
        int[] asked = {0};
        Trial trial = new Trial(false).polling(1, () -> {
            if (++asked[0] == 50) {
                throw new Abort();
            }
            return true;
        });
        assertThatThrownBy(() -> trial.run(PROGRAM, name)).isInstanceOf(Abort.class);
        assertThat(ContinuationContext.current().suspending()).isFalse();
    }

    /** Each case runs one method under a frame that can't be saved, and then directly. */
    @ParameterizedTest
    @MethodSource("underTheJdk")
    void onlyDirectCallsSuspend(String name) {
        Trial trial = new Trial(false);
        trial.watching(_ -> trial.probe.note("suspended")).run(PROGRAM, name);
        assertThat(trial.history()).containsExactly("could wait: false", "suspended", "could wait: true", "done");
        assertThat(trial.yieldTests).isEqualTo(2);
    }

    @Test
    void waitingUnderTheJdkIsAnError() {
        assertThatThrownBy(() -> new Trial(true).run(PROGRAM, "Frames$WaitsInForEach"))
                .isInstanceOf(InternalError.class);
    }

    @Test
    void aPinnedStrandPollsButCarriesOn() {
        ContinuationContext.current().pin();
        try {
            Trial trial = new Trial(false).run(PROGRAM, "Frames$Deep");
            assertThat(trial.yieldTests).isPositive();
            assertThat(trial.locations).isEmpty();
            assertThat(ContinuationContext.current().canSuspend()).isFalse();
        } finally {
            ContinuationContext.current().unpin();
        }
    }

    @Test
    void pollSoonCutsTheQuantumShort() {
        Trial trial = new Trial(true).polling(1_000_000, () -> true);
        trial.watching(_ -> ContinuationContext.current().pollSoon()).run(PROGRAM, "Frames$WaitsThenLoops");
        assertThat(trial.yieldTests).isEqualTo(4);
    }

    @Test
    void onlyLiveReferencesAreKept() {
        List<Object> held = new ArrayList<>();
        Trial trial = new Trial(true).watching(continuation -> held.addAll(Arrays.asList(references(continuation))));
        trial.run(PROGRAM, "Frames$DeadAndLive");
        assertThat(held).contains("live", "for the handler").doesNotContain("dead", "overwritten");
        assertThat(trial.locations).containsExactly("Frames.java:14", "Frames.java:14");
    }

    @Test
    void serveIsCalledAgainOnResuming() {
        List<Sender> asked = new ArrayList<>();
        Activity.enter(new WaitingOnce(asked));
        try {
            assertThat(new Trial(false).run(PROGRAM, "Frames$Serves").history()).containsExactly("before", "after");
        } finally {
            Activity.enter(null);
        }
        assertThat(asked).containsExactly(new Sender(7), new Sender(7));
    }

    @Test
    void aRecursionMayGrowDeeperThanAnyStack() {
        assertThat(new Trial(false).run(PROGRAM, "Frames$VeryDeep").outcome).isEqualTo(300_000);
    }

    @Test
    void anEndlessRecursionThatWaitsOverflowsBeforeItFillsTheHeap() {
        Trial trial = new Trial(true).polling(1_000_000, () -> false);
        assertThatThrownBy(() -> trial.run(PROGRAM, "Frames$Bottomless"))
                .isInstanceOf(StackOverflowError.class)
                .hasMessageStartingWith("in suspended frames, at Frames.java");
    }

    @Test
    void aContinuationResumesOnAnotherThreadInAnotherCopyOfTheProgram() throws Exception {
        ContinuationContext context = ContinuationContext.current();
        context.setQuantum(40);
        context.setYieldTest(() -> true);
        var _ = PROGRAM.start("Frames$Deep", new Probe(false));
        context.setYieldTest(() -> false);
        Continuation continuation = context.takeContinuation();

        ResumePoints elsewhere = new LoadedProgram(PROGRAM.classes).resumePoints;
        var result = new FutureTask<>(
                () -> String.valueOf(ContinuationContext.current().resume(continuation, elsewhere)));
        new ProgramThread(result, "elsewhere").start();
        assertThat(result.get()).isEqualTo("100");
    }

    @Test
    void hundredsOfLiveLocalsAreSaved() {
        LoadedProgram wide = withLocals(300, "p.later(0).get();");
        assertThat(new Trial(true).run(wide.transformed(), "Big").history())
                .isEqualTo(new Trial(false).run(wide, "Big").history());
    }

    @Test
    void anOversizedMethodRunsWithoutSuspending() {
        LoadedProgram big = withLocals(200, "spin(p);".repeat(200));
        Trial trial = new Trial(false).run(big.transformed(), "Big");
        assertThat(trial.history()).isEqualTo(new Trial(false).run(big, "Big").history());
        assertThat(trial.yieldTests).isPositive();
        assertThat(trial.locations).isEmpty();
        assertThat(ContinuationContext.current().canSuspend()).isTrue();
    }

    @Test
    void anOversizedMethodThatWaitsIsRefused() {
        LoadedProgram big = withLocals(200, "p.later(0).get();".repeat(200));
        assertThatThrownBy(big::transformed).hasMessageContainingAll("programs.Big.run (Big.java)", "split it");
    }

    private static LoadedProgram withLocals(int count, String statements) {
        String source = """
                package programs;
                class Big implements Case {
                    public Object run(idem.engine.frames.Probe p) { long h = 1; %s %s %s return h; }
                    static void spin(idem.engine.frames.Probe p) { for (int i = 0; i < 2; i++) p.note(i); }
                }
                """;
        return LoadedProgram.compile(Map.of(
                "Big", source.formatted(each(count, "long v# = h + #;"), statements, each(count, "h = h * 31 + v#;"))));
    }

    private static String each(int count, String statement) {
        return IntStream.range(0, count)
                .mapToObj(i -> statement.replace("#", Integer.toString(i)))
                .collect(Collectors.joining());
    }

    private static Object[] references(Continuation continuation) {
        try {
            Field field = Continuation.class.getDeclaredField("references");
            field.setAccessible(true);
            return (Object[]) field.get(continuation);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
