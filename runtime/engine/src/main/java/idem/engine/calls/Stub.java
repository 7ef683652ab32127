package idem.engine.calls;

import idem.api.spi.Activity;
import idem.api.spi.NamedFuture;
import idem.verifier.runtime.ObjectReference;
import org.jspecify.annotations.Nullable;

/**
 * A reference as a program holds it. References are equal if they lead to the same object, and print as its name.
 *
 * <p>It is also its channel's write <em>cursor</em>: the end of a run, and how far that may grow before its block is full or its
 * credit is spent. So a request like the last touches only the stub and the words that it writes. A cursor is open for requests only within
 * its sender's turn. It names its page by number, since storing a reference would dirty the garbage collector's card.
 *
 * <p>The cursor's methods are static, and take a stub, so that none can clash with a method of a program's interface.
 */
public abstract class Stub implements ObjectReference {
    private static final int CLOSED = -1;

    /** In place of a method: the cursor is open for marks. Its page is then the number of their channel, and its place the receiver. */
    private static final int MARKING = -2;

    protected final Outlet outlet;
    protected final Values values;

    private final CursorPages pages;
    private int page;
    private int at;
    private int limit;

    /** What the requests of the run have in common. */
    private int method = CLOSED;

    private int futureCaller;
    private int futureNumber;
    private long lastKey;

    protected Stub(Outlet outlet, CursorPages pages, Values values) {
        this.outlet = outlet;
        this.pages = pages;
        this.values = values;
    }

    /** Adds a flat request that takes no future, and returns where its {@code stride} words go in {@link #pageOf}. */
    protected static int append(Stub stub, int method, int stride, long key) {
        return fits(stub, method, stride, key) ? advance(stub, stride, key) : askOutlet(stub, method, stride, key);
    }

    /** Does the same for a request with a future. It returns -1, and adds nothing, if a run can't carry that one. */
    protected static int append(Stub stub, int method, int stride, long key, @Nullable Object future) {
        return future instanceof NamedFuture<?> named && carries(stub, named) && fits(stub, method, stride, key)
                ? advance(stub, stride, key)
                : askOutlet(stub, method, stride, key, future);
    }

    protected static void mark(Stub stub, long key) {
        if (stub.method == MARKING && key >= stub.lastKey && stub.pages.mark(stub.page, stub.at, key)) {
            stub.lastKey = key;
        } else {
            stub.outlet.mark(key);
        }
    }

    protected static int[] pageOf(Stub stub) {
        return stub.pages.page(stub.page);
    }

    /** Lets a stub write up to {@code room} words of requests with that method and future, and with no lower key. */
    public static void openCursor(
            Stub stub, int page, int at, int room, int method, @Nullable NamedFuture<?> future, long key) {
        stub.page = page;
        stub.at = at;
        stub.limit = at + room;
        stub.method = method;
        stub.lastKey = key;
        if (future != null) {
            stub.futureCaller = (int) future.caller();
            stub.futureNumber = (int) future.number();
        }
    }

    /** Lets a stub put marks with no lower key in a mark channel, in this turn and later ones. */
    public static void openForMarks(Stub stub, int channel, int receiver, long key) {
        stub.page = channel;
        stub.at = receiver;
        stub.method = MARKING;
        stub.lastKey = key;
    }

    /** Returns the last key that an open cursor has written. */
    public static long lastKeyOf(Stub stub) {
        return stub.lastKey;
    }

    /** Returns where in its page the next request would go. */
    public static int cursorOf(Stub stub) {
        return stub.at;
    }

    /** Reads a field from each of a stub's cache lines. */
    public static int touch(Stub stub) {
        return stub.page + (stub.pages == null ? 0 : 1);
    }

    /** Has a stub ask its outlet before it writes again, and returns the last request's key. */
    public static long closeCursor(Stub stub) {
        stub.method = CLOSED;
        return stub.lastKey;
    }

    public final Outlet outlet() {
        return outlet;
    }

    @Override
    public final boolean equals(Object other) {
        return other instanceof Stub that && outlet.receiver() == that.outlet.receiver();
    }

    @Override
    public final int hashCode() {
        Activity.noteId();
        return Long.hashCode(outlet.receiver());
    }

    @Override
    public final String toString() {
        return outlet.receiverName();
    }

    private static boolean fits(Stub stub, int method, int stride, long key) {
        return method == stub.method
                && stride <= stub.limit - stub.at
                && key >= stub.lastKey
                && stub.pages.writerId == Thread.currentThread().threadId();
    }

    private static boolean carries(Stub stub, NamedFuture<?> future) {
        return ((future.number() ^ stub.futureNumber) | (future.caller() ^ stub.futureCaller)) == 0;
    }

    private static int askOutlet(Stub stub, int method, int stride, long key) {
        return stub.outlet.append(method, stride, null, key);
    }

    private static int askOutlet(Stub stub, int method, int stride, long key, @Nullable Object future) {
        return future instanceof NamedFuture<?> named && Words.isBrief(named)
                ? stub.outlet.append(method, stride, named, key)
                : -1;
    }

    private static int advance(Stub stub, int stride, long key) {
        int start = stub.at;
        stub.at = start + stride;
        stub.lastKey = key;
        return start;
    }
}
