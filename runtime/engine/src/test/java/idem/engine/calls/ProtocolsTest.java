package idem.engine.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Future;
import idem.api.Merged;
import idem.api.spi.Misuse;
import idem.api.spi.NamedFuture;
import idem.engine.calls.elsewhere.Foreign;
import idem.examples.tally.Tally;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramLoader;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.WiringFuture;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class ProtocolsTest {
    private interface Base {
        void all(boolean a, byte b, short c, char d, String between, int e, long f, float g, double h);

        @Override
        String toString();
    }

    private interface Desk extends Base {
        Future<String> ask(Future<Integer> future, int[] numbers);

        void fail() throws IOException;

        default void askTwice() {
            ask(null, null);
            ask(null, null);
        }
    }

    private interface Ledger extends Merged {
        void post(int key, Object entry);

        void post(long key);
    }

    private interface Gauge {
        void read(byte a, Future<String> future, long b, float c, boolean d, double e, char f);
    }

    private interface Silent {}

    private interface Heir extends Foreign {}

    private static final class HeirReceiver extends Foreign.Receiver implements Heir {}

    private static final class Clerk implements Desk {
        final List<Object> seen = new ArrayList<>();

        @Override
        public void all(boolean a, byte b, short c, char d, String between, int e, long f, float g, double h) {
            seen.addAll(List.of(a, b, c, d, between, e, f, g, h));
        }

        @Override
        public Future<String> ask(Future<Integer> future, int[] numbers) {
            return Future.of(future + Arrays.toString(numbers));
        }

        @Override
        public void fail() throws IOException {
            throw new IOException("checked");
        }
    }

    private final ClassLoader loader = getClass().getClassLoader();
    private final Protocols protocols = new Protocols(loader, List.of("idem.engine.calls.elsewhere.Secret"));
    private final Protocol desk = protocols.of(Desk.class);
    private final Tape tape = new Tape(7);

    @Test
    void requestsAreNumberedByNameAndDescriptor() throws Exception {
        assertThat(desk.methods()).isEqualTo(3);
        assertThat(List.of(desk.methodName(0), desk.methodName(1))).containsExactly("all", "ask");
        assertThat(List.of(desk.returnsFuture(0), desk.returnsFuture(1))).containsExactly(false, true);
        assertThat(Requests.numberOf(Desk.class, Desk.class.getMethod("fail"))).isEqualTo(2);
        Protocol ledger = protocols.of(Ledger.class);
        assertThat(List.of(desk.merged(), ledger.merged())).containsExactly(false, true);
        assertThat(List.of(ledger.longKey(0), ledger.longKey(1))).containsExactly(false, true);
        assertThat(protocols.of(Silent.class).methods()).isZero();
    }

    @Test
    void primitivesAreBareAndArriveUnchanged() {
        Object[] arguments = {true, (byte) -2, (short) -3, '\uffff', "a", -5, 0x1_8000_0000L, 1f, -2.0};
        ((Desk) tape.stubOf(desk)).all(true, (byte) -2, (short) -3, '\uffff', "a", -5, 0x1_8000_0000L, 1f, -2.0);
        assertThat(tape.events).containsExactly("begin 0", "send");
        assertThat(tape.written())
                .containsExactly(1, -2, -3, 0xFFFF, 9, 1, 'a', -5, 0x80000000, 1, 0x3F800000, 0, 0xC0000000);
        Clerk clerk = new Clerk();
        assertThat(desk.dispatch(clerk, 0, tape.reader())).isNull();
        assertThat(clerk.seen).containsExactly(arguments);

        Tape reflective = new Tape(7);
        Requests.encode(Requests.of(Desk.class).getFirst(), arguments, desk.values, reflective);
        assertThat(reflective.written()).isEqualTo(tape.written());
    }

    @Test
    void futuresTravelByName() {
        Future<String> reply = ((Desk) tape.stubOf(desk)).ask(new WiringFuture<>(4), new int[] {8});
        assertThat(reply).isEqualTo(new WiringFuture<>(99));
        assertThat(tape.events).containsExactly("begin 1", "future -1:4 at 0", "call");
        assertThat(tape.written()).containsExactly(20, -1, -1, 4, 0, 26, 1, 8);
        assertThat(desk.dispatch(new Clerk(), 1, tape.reader())).isEqualTo(Future.of("future -1:4[8]"));
    }

    @Test
    void aRunHoldsOnlyPrimitivesAndLeavesTheSameHistoryAsWholeRequests() {
        Protocol protocol = protocols.of(Gauge.class);
        Future<String> future = new NamedFuture<>(3, 4) {
            @Override
            public String get() {
                return "";
            }
        };
        Object[][] requests = {
            {(byte) -2, future, 0x1_8000_0000L, 1f, true, -2.0, '\uffff'}, {(byte) 5, future, -1L, -0f, false, 0.1, 'a'}
        };
        Gauge stub = (Gauge) tape.stubOf(protocol);
        stub.read((byte) -2, future, 0x1_8000_0000L, 1f, true, -2.0, '\uffff');
        stub.read((byte) 5, future, -1L, -0f, false, 0.1, 'a');
        assertThat(tape.events).containsExactly("append 0 with future 3:4", "append 0 with future 3:4");
        assertThat(tape.written()).hasSize(16);

        List<Object[]> seen = new ArrayList<>();
        var run = new WholeRun(tape.written(), 8, future);
        protocol.dispatchRun((Gauge) (a, b, c, d, e, f, g) -> seen.add(new Object[] {a, b, c, d, e, f, g}), 0, run);

        assertThat(seen).containsExactly(requests);
        long history = 0;
        for (Object[] arguments : requests) {
            var whole = new WordList();
            Requests.encode(Requests.of(Gauge.class).getFirst(), arguments, protocol.values, whole);
            history = Fold.words(history, whole.array(), 0, whole.size());
        }
        assertThat(run.history).isEqualTo(history);
    }

    @Test
    void aFutureThatNoRunCanCarryIsSentWithItsRequest() {
        ((Gauge) tape.stubOf(protocols.of(Gauge.class))).read((byte) 1, null, 2, 0f, true, 0.0, 'a');
        assertThat(tape.events).containsExactly("begin 0", "send");
        assertThat(tape.written()).containsExactly(1, Values.NULL, 2, 0, 0, 1, 0, 0, 'a');
    }

    @Test
    void defaultMethodsRunInTheCaller() {
        ((Desk) tape.stubOf(desk)).askTwice();
        assertThat(tape.events).containsExactly("begin 1", "call", "begin 1", "call");
    }

    @Test
    void checkedExceptionsPassThrough() {
        assertThatThrownBy(() -> desk.dispatch(new Clerk(), 2, tape.reader())).isInstanceOf(IOException.class);
    }

    @Test
    void aMergedStubChecksKeysAndAbandonsWhatItCannotEncode() {
        Ledger ledger = (Ledger) tape.stubOf(protocols.of(Ledger.class));
        assertThatThrownBy(() -> ledger.post(-1, ledger))
                .hasMessage(Misuse.notAValue().getMessage());
        ledger.post(1L << 32);
        ledger.mark(5);
        ledger.close();
        assertThat(tape.events)
                .containsExactly("key -1", "begin 0", "abandon", "append 1 at 4294967296", "mark 5", "close");
    }

    @Test
    void referencesAreEqualIfTheyLeadToTheSameObject() {
        assertThat(tape.stubOf(desk))
                .isEqualTo(new Tape(7).stubOf(desk))
                .isNotEqualTo(new Tape(8).stubOf(desk))
                .hasSameHashCodeAs(7L)
                .hasToString("object 7");
    }

    @Test
    void anInheritedRequestMayTakeAnotherPackagesHiddenType() {
        Protocol heir = protocols.of(Heir.class);
        ((Heir) tape.stubOf(heir)).give(6);
        HeirReceiver receiver = new HeirReceiver();
        heir.dispatch(receiver, 0, tape.reader());
        assertThat(receiver.number).isEqualTo(6);
    }

    @Test
    void theInterfaceMayBeTheJdks() {
        Protocol consumer = protocols.of(IntConsumer.class);
        ((IntConsumer) tape.stubOf(consumer)).accept(3);
        List<Integer> seen = new ArrayList<>();
        consumer.dispatch((IntConsumer) seen::add, 0, tape.reader());
        assertThat(seen).containsExactly(3);
    }

    @Test
    void generatingAheadCoversOnlyPossibleActiveInterfaces() {
        String name = Desk.class.getName();
        assertThat(Stubs.generate(loader, List.of(name, Clerk.class.getName(), "java.lang.Comparable")))
                .containsOnlyKeys(name + "-Stub", name + "-Protocol");
    }

    @Test
    void classesGeneratedAheadServeAnotherLoader() throws Exception {
        CheckedProgram program = Verifier.check(ProgramSource.ofClass(Tally.class), MemoryInput.EMPTY);
        SortedMap<String, byte[]> classes = new TreeMap<>(program.classes());
        classes.putAll(Stubs.generate(program.loader(), classes.keySet()));
        ClassLoader node = new ProgramLoader(classes, List.of("idem.engine.calls."));
        Class<?> ledger = node.loadClass(Tally.Ledger.class.getName());
        assertThat(Generated.protocolOf(ledger).isDefined()).isTrue();

        Stub stub = tape.stubOf(new Protocols(node, classes.keySet()).of(ledger));
        ledger.getMethod("post", long.class, long.class, int.class).invoke(stub, 1, 2, 3);
        assertThat(tape.written()).containsExactly(1, 0, 2, 0, 3);
    }
}
