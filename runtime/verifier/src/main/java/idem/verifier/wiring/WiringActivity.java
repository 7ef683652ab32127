package idem.verifier.wiring;

import idem.api.Future;
import idem.api.Input;
import idem.api.InvalidInputException;
import idem.api.Merged;
import idem.api.Sender;
import idem.api.spi.Activity;
import idem.verifier.classes.ApiLibrary;
import idem.verifier.heap.StaticObjects;
import idem.verifier.logs.LogLines;
import idem.verifier.logs.LogMessage;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.WiredActivity;
import idem.verifier.program.WiringFuture;
import idem.verifier.program.WiringRequest;
import idem.verifier.refusal.RefusalCode;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the wiring runs as: a sender whose requests are recorded, and which can't do anything else that objects do. */
final class WiringActivity extends WiredActivity {
    private final StaticObjects statics;
    private final Findings findings;
    private final List<WiringRequest> requests = new ArrayList<>();
    private final WiringInput input;
    final WiringStatics ownStatics;
    private final LogLines printed =
            new LogLines((message, line) -> System.err.println(LogLines.format(message, line)));
    private long logged;
    private long futures;
    private int identities;
    private boolean closed;

    WiringActivity(StaticObjects statics, Findings findings, Input files, WiringRun.Listener listener) {
        this.statics = statics;
        this.findings = findings;
        input = new WiringInput(files, this, listener);
        ownStatics = new WiringStatics(statics);
    }

    private WiringActivity(WiringActivity wiring, Findings findings) {
        statics = wiring.statics;
        this.findings = findings;
        input = wiring.input;
        ownStatics = new WiringStatics(statics);
    }

    /** Returns one that can read the files which this one opens, and has nothing else in common with it. */
    WiringActivity forAnotherThread(Findings own) {
        return new WiringActivity(this, own);
    }

    List<WiringRequest> requests() {
        return requests;
    }

    /** Runs all its code, on the calling thread. What that throws is passed on, unless a refusal explains it, and then it returns false. */
    boolean run(Runnable code) {
        Activity.enter(this);
        try {
            code.run();
            return true;
        } catch (RuntimeException e) {
            if (findings.refusals().isEmpty() || e instanceof InvalidInputException) {
                throw e;
            }
            return false;
        } finally {
            closed = true;
            printed.finish();
            Activity.enter(null);
        }
    }

    void requireOpen() {
        if (closed) {
            throw new IllegalStateException("the wiring and its input can't be used once wire has returned");
        }
    }

    @Override
    public WiringInput input() {
        return input;
    }

    @Override
    public long id() {
        return ObjectIds.WIRING;
    }

    @Override
    public @Nullable Object send(long receiver, Method method, @Nullable Object[] arguments) {
        if (method.getDeclaringClass() == Merged.class) {
            return null;
        }
        ValueCopy copy = new ValueCopy(arguments);
        if (copy.stranger() != null) {
            refuseNonValue(method, copy.stranger(), copy.objection());
        }
        copy.files().forEach(input::noteHandedOver);
        WiringFuture<?> future = method.getReturnType() == void.class ? null : new WiringFuture<>(futures++);
        requests.add(new WiringRequest((int) receiver, method, copy.arguments(), future));
        return future;
    }

    @Override
    public void append(String name, byte[] piece) {
        publish(name, piece);
    }

    @Override
    public void publish(String name, byte[] content) {
        throw refuse("the wiring publishes " + name, "hand the publisher to an object, and send that object a request");
    }

    @Override
    public @Nullable Object await(WiringFuture<?> future) {
        throw refuse(
                "the wiring waits for a future, but nothing is served until it returns",
                "pass the future to an object, and call get() there");
    }

    @Override
    public void serve(Sender sender) {
        throw refuse("the wiring calls Idem.serve, but has no requests to serve", "call it in a request's method");
    }

    /** Leaves it to the wait itself to be refused, with better advice. */
    @Override
    public boolean canWait() {
        return true;
    }

    @Override
    public Object self() {
        throw refuse(
                "Idem.self is called during the wiring, when no object is active yet",
                "call it in a request's method, or hand the object its own reference from Wiring.declare");
    }

    @Override
    public Object spawn(Class<?> type, Function<?, ?> constructor, @Nullable Object argument) {
        throw refuse(
                "Idem.spawn is called during the wiring, when no object is active yet",
                "call it in a request's method, or use Wiring.create");
    }

    @Override
    public Future<?> task(Function<?, ?> function, @Nullable Object argument) {
        throw refuse(
                "Idem.task is called during the wiring, when no object is active yet",
                "call it in a request's method, or call the function itself");
    }

    /** The wiring runs in the user's own process, before there is a run to keep a log. */
    @Override
    public void log(String label, String text, @Nullable Throwable thrown) {
        var author = LogMessage.Author.ofObject(ObjectIds.WIRING, "the wiring");
        printed.add(LogMessage.of(author, ++logged, 0, label, text, thrown));
    }

    @Override
    public int nextIdentity() {
        return ++identities;
    }

    @Override
    public @Nullable Object[] statics(int groups) {
        return ownStatics.groups(groups);
    }

    /** Records a refusal, and returns an exception for a call that has no way to go on. */
    RuntimeException refuse(String problem, String advice) {
        findings.refuseHere(RefusalCode.BAD_WIRING, problem, advice);
        return new IllegalStateException(problem);
    }

    private void refuseNonValue(Method method, Object stranger, @Nullable String objection) {
        if (objection != null) {
            findings.refuseHere(
                    RefusalCode.NOT_A_VALUE,
                    "the wiring sends a map or set that is not a value in a call of " + method.getName(),
                    objection);
            return;
        }
        StateCopy copy = new StateCopy(stranger, statics);
        boolean leaks = !copy.references().isEmpty() || !copy.publishers().isEmpty() || copy.uncopyable() != null;
        if (ApiLibrary.isCollections(method.getDeclaringClass().getName())) {
            findings.refuseHere(
                    leaks ? RefusalCode.LEAKED_REFERENCE : RefusalCode.NOT_A_VALUE,
                    "a function that this call needs captures "
                            + (leaks
                                    ? "a reference, a publisher or the wiring"
                                    : "a " + stranger.getClass().getTypeName())
                            + ", which is not a value",
                    "capture only Deferreds, primitives, strings, enums, input files, and records, arrays and collections of them;"
                            + " copy a field to a local variable first, and make anything else inside the function");
        } else if (leaks) {
            findings.refuseHere(
                    RefusalCode.LEAKED_REFERENCE,
                    "the wiring sends a reference, a publisher or itself in a call of " + method.getName(),
                    "hand references and publishers to the object's constructor, where the check sees them");
        } else {
            findings.refuseHere(
                    RefusalCode.NOT_A_VALUE,
                    "the wiring sends a " + stranger.getClass().getTypeName() + " in a call of " + method.getName(),
                    "send values only: primitives, strings, enums, and records, arrays and collections of them");
        }
    }
}
