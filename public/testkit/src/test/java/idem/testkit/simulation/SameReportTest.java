package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.RequestFailedException;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.outcome.Outcome;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LineNumberNode;

/** Both executors say the same of who halted, who was left waiting, and what threw. */
class SameReportTest {
    @Test
    void aChildThatCallsItselfWhileItWaitsForItsParentIsReported() {
        assertThat(outcomeOfBoth(Workload.sized(Reminder.class).subject()).report())
                .containsExactly("boss/0 waits for a request from boss");
    }

    @Test
    void requestsAndTasksThatThrewAreCountedThoughNobodyReadsTheirFutures() {
        Outcome outcome = outcomeOfBoth(Workload.sized(Careless.class).subject());
        assertThat(outcome.succeeded()).isTrue();
        assertThat(outcome.thrown().describe().orElseThrow())
                .matches("90 requests or tasks failed their futures; book threw in claim at SameReportTest.java:\\d+:"
                        + " java.lang.IllegalStateException: claim 1");
    }

    @Test
    void aValueThatHoldsItselfIsReportedWhereItWasSent() {
        assertThat(outcomeOfBoth(Workload.sized(Cyclic.class).subject()).report())
                .singleElement()
                .asString()
                .matches("sender halted in go at SameReportTest.java:\\d+: .* a value is cyclic.*");
    }

    @ParameterizedTest
    @ValueSource(strings = {"file", "lines", "library"})
    void codeWithoutDebugInformationHasNoLocation(String lacking) {
        Predicate<String> stripped = name -> !lacking.equals("library") || name.endsWith("Library");
        ClassLoader loader = new Stripper(stripped, lacking.equals("file"));
        var subject = new Subject(() -> Verifier.check(ProgramSource.ofClass(load(loader)), MemoryInput.EMPTY));
        assertThat(outcomeOfBoth(subject).report())
                .containsExactly(
                        "clumsy halted in run: java.lang.IllegalStateException: late",
                        "stuck waits for the reply of stuck.ask");
    }

    private static Outcome outcomeOfBoth(Subject subject) {
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
        assertThat(Campaign.run(subject, 0, 10, 2).failures()).isEmpty();
        return subject.outcome();
    }

    private static Class<? extends Program> load(ClassLoader loader) {
        try {
            return loader.loadClass(Stuck.class.getName()).asSubclass(Program.class);
        } catch (ClassNotFoundException e) {
            throw new AssertionError(e);
        }
    }

    /** Serves the class files of {@link Stuck} without the names of their sources, or else without their lines. */
    private static final class Stripper extends ClassLoader {
        private final Predicate<String> stripped;
        private final boolean keepsLines;

        Stripper(Predicate<String> stripped, boolean keepsLines) {
            super(Stuck.class.getClassLoader());
            this.stripped = stripped;
            this.keepsLines = keepsLines;
        }

        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.equals(Stuck.class.getName())) {
                return super.loadClass(name, resolve);
            }
            Class<?> loaded = findLoadedClass(name);
            byte[] bytes = strip(name);
            return loaded != null ? loaded : defineClass(name, bytes, 0, bytes.length);
        }

        @Override
        public @Nullable InputStream getResourceAsStream(String path) {
            String name = path.replace(".class", "").replace('/', '.');
            return name.startsWith(Stuck.class.getName()) && getResource(path) != null
                    ? new ByteArrayInputStream(strip(name))
                    : super.getResourceAsStream(path);
        }

        private byte[] strip(String name) {
            var type = new ClassNode();
            try {
                new ClassReader(name).accept(type, 0);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (stripped.test(name) && keepsLines) {
                type.sourceFile = null;
            } else if (stripped.test(name)) {
                type.methods.forEach(method -> Stream.of(method.instructions.toArray())
                        .filter(LineNumberNode.class::isInstance)
                        .forEach(method.instructions::remove));
            }
            var writer = new ClassWriter(0);
            type.accept(writer);
            return writer.toByteArray();
        }
    }

    public interface Job {
        void run();
    }

    /** One object waits for itself in a library, and another halts there after it has waited. */
    public static final class Stuck implements Program {
        public interface Asked {
            Future<Integer> ask();
        }

        @Override
        public void wire(Wiring wiring) {
            Asked stuck = wiring.declare("stuck", Asked.class);
            wiring.define(stuck, () -> Future.of(Library.await(stuck.ask())));
            var _ = stuck.ask();
            Asked one = wiring.create("one", Asked.class, () -> Future.of(1));
            wiring.create("clumsy", Job.class, () -> Library.failAfter(one.ask()))
                    .run();
        }

        static final class Library {
            private Library() {}

            static int await(Future<Integer> future) {
                return future.get();
            }

            static void failAfter(Future<Integer> future) {
                if (future.get() > 0) {
                    throw new IllegalStateException("late");
                }
            }
        }
    }

    public static final class Reminder implements Program {
        public interface Worker {
            Future<Integer> work();

            void tidy();
        }

        @Override
        public void wire(Wiring wiring) {
            Job boss = wiring.declare("boss", Job.class);
            Sender self = wiring.sender(boss);
            wiring.define(boss, () -> {
                var _ = Idem.spawn(Worker.class, Child::new, self).work().get();
            });
            boss.run();
        }

        private record Child(Sender parent) implements Worker, Selective {
            @Override
            public Future<Integer> work() {
                return Future.of(1);
            }

            @Override
            public void tidy() {}

            @Override
            public Sender nextSender() {
                Idem.self(Worker.class).tidy();
                return parent;
            }
        }
    }

    /** Of 60 claims, one in four throws in each of three ways. Of as many tasks, three in four do. */
    public static final class Careless implements Program {
        public interface Book {
            Future<Integer> claim(int number);
        }

        @Override
        public void wire(Wiring wiring) {
            Book book = wiring.create("book", Book.class, Careless::claim);
            wiring.create("clerk", Job.class, () -> {
                        List<Future<Integer>> kept = new ArrayList<>();
                        for (int number = 0; number < 60; number++) {
                            kept.add(Idem.task(Careless::check, number));
                            var _ = book.claim(number);
                            if (number % 4 == 0) {
                                var _ = book.claim(0).get();
                            }
                        }
                        var _ = kept.getFirst().get();
                    })
                    .run();
        }

        @SuppressWarnings("NullAway") // These are the mistakes.
        private static Future<Integer> claim(int number) {
            return switch (number % 4) {
                case 1 -> throw new IllegalStateException("claim " + number);
                case 2 -> throw new RequestFailedException(null, "of no type");
                case 3 -> null;
                default -> Future.of(number);
            };
        }

        private static int check(int number) {
            return 1 / (number % 4 == 0 ? 1 : 0);
        }
    }

    public static final class Cyclic implements Program {
        public record Knot(Knot[] inner) {}

        public interface Sink {
            void take(Knot knot);
        }

        public interface Starter {
            void go();
        }

        @Override
        public void wire(Wiring wiring) {
            Sink sink = wiring.create("sink", Sink.class, _ -> {});
            wiring.create("sender", Starter.class, () -> {
                        var knot = new Knot(new Knot[1]);
                        knot.inner()[0] = knot;
                        sink.take(knot);
                    })
                    .go();
        }
    }
}
