package idem.engine.calls;

import idem.api.Future;
import idem.api.spi.NamedFuture;
import idem.verifier.program.WiringFuture;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An outlet that records what it is told. It replaces its array at every put, and fills the spare room with rubbish. */
final class Tape extends WordWriter implements Outlet {
    final List<String> events = new ArrayList<>();
    private final long receiver;

    Tape(long receiver) {
        this.receiver = receiver;
    }

    Stub stubOf(Protocol protocol) {
        return protocol.newStub(this, new CursorPages() {
            @Override
            protected int[] page(int number) {
                return words;
            }
        });
    }

    int[] written() {
        return Arrays.copyOf(words, end);
    }

    WordReader reader() {
        return readerOf(written());
    }

    WordReader readerOf(int[] written) {
        return new WordReader() {
            {
                words = written;
            }

            @Override
            protected Future<?> future(long caller, long number) {
                return new WiringFuture<>(number);
            }
        };
    }

    @Override
    protected void makeRoom(int more) {
        words = Arrays.copyOf(words, end + more);
        Arrays.fill(words, end, words.length, 0x5A5A5A5A);
    }

    @Override
    protected void attach(NamedFuture<?> future) {
        events.add(future + " at " + end);
    }

    @Override
    public int append(int method, int stride, NamedFuture<?> future, long key) {
        events.add(
                "append " + method + (future == null ? "" : " with " + future) + (key == NO_KEY ? "" : " at " + key));
        return claim(stride);
    }

    @Override
    public WordWriter begin(int method, long key) {
        if (key != NO_KEY) {
            events.add("key " + key);
        }
        events.add("begin " + method);
        return this;
    }

    @Override
    public void send() {
        events.add("send");
    }

    @Override
    public Future<?> call() {
        events.add("call");
        return new WiringFuture<>(99);
    }

    @Override
    public void abandon() {
        events.add("abandon");
    }

    @Override
    public void mark(long key) {
        events.add("mark " + key);
    }

    @Override
    public void close() {
        events.add("close");
    }

    @Override
    public long receiver() {
        return receiver;
    }

    @Override
    public String receiverName() {
        return "object " + receiver;
    }
}
