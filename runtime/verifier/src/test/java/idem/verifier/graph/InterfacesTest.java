package idem.verifier.graph;

import static idem.verifier.Verdicts.accepted;
import static idem.verifier.Verdicts.problems;
import static idem.verifier.Verdicts.refusals;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class InterfacesTest {
    interface Job {
        void start();
    }

    interface Blunt {
        int count();

        void introduce(List<Job> others);

        Future<Object> anything();
    }

    static final class BluntObject implements Blunt {
        @Override
        public int count() {
            return 0;
        }

        @Override
        public void introduce(List<Job> others) {}

        @Override
        public Future<Object> anything() {
            return Future.of(0);
        }
    }

    interface Keyless extends Merged {
        void add(String key);
    }

    static final class Confused implements Keyless, Selective {
        @Override
        public void add(String key) {}

        @Override
        public void close() {}

        @Override
        public Sender nextSender() {
            return null;
        }
    }

    public static final class BadObjects implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("blunt", Blunt.class, new BluntObject());
            wiring.create("blunt again", Blunt.class, new BluntObject());
            wiring.create("confused", Keyless.class, new Confused());
        }
    }

    @Test
    void eachFaultOfAnInterfaceOrClassIsReportedOnce() {
        assertThat(problems(BadObjects.class))
                .containsExactly(
                        "not-a-value: the result of Blunt.anything can carry a java.lang.Object, which is not a value",
                        "bad-interface: Blunt.count returns int, but a request returns at once",
                        "leaked-reference: parameter 1 of Blunt.introduce can carry a " + Job.class.getName()
                                + ", which is not a value",
                        "bad-policy: Keyless.add is a request of a Merged interface, but has no key",
                        "bad-policy: Confused is Selective, and its interface Keyless is Merged",
                        "bad-policy: Confused overrides Merged.close, which is not a request and never reaches the object");
    }

    interface Box<T> {
        void put(T content);
    }

    static class AnyBox<T> implements Box<T> {
        @Override
        public void put(T content) {}
    }

    static final class TextBox extends AnyBox<String> {}

    public static final class Boxes implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("text", Box.class, new TextBox());
            wiring.create("any", Box.class, new AnyBox<String>());
        }
    }

    @Test
    void aGenericInterfaceIsClosedOnlyIfTheClassBehindItSaysWhatItTakes() {
        assertThat(problems(Boxes.class))
                .containsExactly("not-a-value: parameter 1 of Box.put can carry a T, which is not a value");
    }

    static final class Child implements Job {
        Child(List<Job> siblings) {}

        @Override
        public void start() {}
    }

    record Counter(List<Long> counts) implements Job {
        @Override
        public void start() {}
    }

    record BadParent(Job friend, Class<Job> type) implements Job {
        @Override
        public void start() {
            Idem.spawn(Job.class, _ -> friend::start, 0);
            Idem.spawn(Job.class, Child::new, List.of(friend));
            Idem.spawn(type, Counter::new, List.of(1L));
            Idem.spawn(Keyless.class, _ -> _ -> {}, 0);
        }
    }

    public static final class BadChildren implements Program {
        @Override
        public void wire(Wiring wiring) {
            Job friend = wiring.create("friend", Job.class, new Counter(List.of()));
            wiring.create("parent", Job.class, new BadParent(friend, Job.class)).start();
        }
    }

    @Test
    void childrenAreJudgedWhereTheyAreSpawned() {
        List<Refusal> refusals = refusals(BadChildren.class);
        assertThat(refusals)
                .extracting(Refusal::code)
                .containsExactly(
                        RefusalCode.LEAKED_REFERENCE,
                        RefusalCode.LEAKED_REFERENCE,
                        RefusalCode.BAD_INTERFACE,
                        RefusalCode.BAD_POLICY);
        assertThat(refusals)
                .extracting(Refusal::location)
                .doesNotHaveDuplicates()
                .allMatch(at -> at.startsWith("InterfacesTest.java:"));
    }

    record GoodParent(boolean eager) implements Job {
        @Override
        public void start() {
            Function<List<Long>, Job> constructor = eager ? Counter::new : counts -> new Counter(counts.reversed());
            Idem.spawn(Job.class, constructor, List.of(1L));
            Idem.spawn(Job.class, _ -> new Counter(List.of()), null);
            Idem.spawn(Job.class, Counter::new, new ArrayList<Long>());
        }
    }

    public static final class GoodChildren implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("parent", Job.class, new GoodParent(true)).start();
        }
    }

    @Test
    void ordinarySpawnsAreAccepted() {
        assertThat(accepted(GoodChildren.class).objects()).hasSize(1);
    }

    sealed interface Shape {
        record Dot() implements Shape {}

        record NeverMade(List<NeverNamed> parts) implements Shape {}
    }

    record NeverNamed(int size) {}

    interface Canvas {
        void draw(List<Shape> shapes);
    }

    public static final class UnusedTypes implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("canvas", Canvas.class, _ -> {}).draw(List.of());
        }
    }

    @Test
    void aTypeThatOnlyASignatureNamesIsStillJudged() {
        assertThat(accepted(UnusedTypes.class).classes()).containsKey(NeverNamed.class.getName());
    }
}
