package idem.verifier;

import idem.api.InvalidInputException;
import idem.verifier.input.UnreadableInputError;
import idem.verifier.outcome.Trace;
import idem.verifier.program.Stacks;
import idem.verifier.refusal.RefusedException;
import idem.verifier.runtime.Identities;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs a check on a thread of its own, and turns every way in which a program can spoil it into one line: malformed
 * code, an exception, an endless loop, and the end of memory or stack.
 */
final class Confinement {
    private static final long STEP_NS = TimeUnit.SECONDS.toNanos(1);

    private final Duration limit;
    private volatile String phase = "reading the program's class files";
    private final AtomicBoolean progressed = new AtomicBoolean();
    private final Set<Object> reads = ConcurrentHashMap.newKeySet();
    private final List<Thread> helpers = new CopyOnWriteArrayList<>();

    Confinement(Duration limit) {
        this.limit = limit;
    }

    /** Names what runs from now on, as the subject of an error's sentence. */
    void enter(String next) {
        phase = next;
    }

    /** Keeps the present second from counting, since a large input may take any time to read. */
    void noteProgress() {
        progressed.set(true);
    }

    /** Is for the reads of input that are under way. A second that one of them outlasts does not count either. */
    Set<Object> reads() {
        return reads;
    }

    /** Makes a further thread for the program's code, which is stopped if the check fails. */
    Thread newHelper(Runnable work) {
        Thread helper = Thread.ofPlatform()
                .name("idem-validation")
                .stackSize(Stacks.BYTES)
                .daemon()
                .unstarted(work);
        helpers.add(helper);
        return helper;
    }

    <T> T run(Supplier<T> check) {
        // Explaining a failure calls the exception's own methods, so it is confined too.
        FutureTask<T> task = new FutureTask<>(() -> {
            try {
                return check.get();
            } catch (RefusedException | InvalidInputException | BadProgramException e) {
                throw e;
            } catch (UnreadableInputError e) {
                throw e.asRefusal();
            } catch (Throwable e) {
                throw explain(e);
            }
        });
        Thread thread = new Thread(null, task, "idem-check", Stacks.BYTES);
        thread.setDaemon(true);
        thread.start();
        try {
            return await(task);
        } catch (ExecutionException e) {
            throw switch (e.getCause()) {
                case RefusedException refused -> refused;
                case InvalidInputException invalid -> invalid;
                case BadProgramException bad -> bad;
                case null, default -> new BadProgramException(phase + " failed, and so did explaining why", e);
            };
        } catch (TimeoutException e) {
            String where = Stream.concat(Stream.of(thread), helpers.stream())
                    .map(stuck -> at(stuck.getStackTrace()))
                    .filter(place -> !place.isEmpty())
                    .findFirst()
                    .orElse("");
            throw new BadProgramException(
                    phase + " did not finish in " + limit.toSeconds() + " s" + where
                            + "; look for an endless loop, or allow longer with IDEM_JAVA_OPTS=-Didem.check.seconds=N",
                    e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the check was interrupted");
        } finally {
            if (!task.isDone()) {
                Watchdog.stop(thread);
            }
            if (task.state() != Future.State.SUCCESS) {
                helpers.stream().filter(Thread::isAlive).forEach(Watchdog::stop);
            }
        }
    }

    /** Waits in steps, so that a pause of the whole process uses up one of them at most. */
    private <T> T await(FutureTask<T> task) throws ExecutionException, InterruptedException, TimeoutException {
        long leftNs = limit.toNanos();
        while (true) {
            Set<Object> begun = Set.copyOf(reads);
            try {
                return task.get(Math.min(leftNs, STEP_NS), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                leftNs -= progressed.getAndSet(false) || !Collections.disjoint(begun, reads) ? 0 : STEP_NS;
                if (leftNs <= 0) {
                    throw e;
                }
            }
        }
    }

    private BadProgramException explain(Throwable thrown) {
        Throwable cause = thrown;
        while (cause instanceof ExceptionInInitializerError && cause.getCause() != null) {
            cause = cause.getCause();
        }
        String where = at(cause.getStackTrace());
        String problem = switch (cause) {
            case OutOfMemoryError _ ->
                " ran out of memory" + where + "; build less, or allow more with IDEM_JAVA_OPTS=-Xmx8g or the like";
            case StackOverflowError _ -> " overflowed the stack" + where + "; look for an endless recursion";
            case LinkageError _, TypeNotPresentException _ ->
                " met a class that is missing or malformed (" + firstLine(cause)
                        + "); build the jar again, with its libraries";
            default ->
                where.isEmpty()
                        ? " failed (" + firstLine(cause) + "); the jar may be damaged, so build it again"
                        : " threw " + firstLine(cause) + where;
        };
        boolean isThrownByProgram =
                !where.isEmpty() && !(cause instanceof VirtualMachineError || cause instanceof LinkageError);
        return new BadProgramException(phase + problem, cause, isThrownByProgram ? Trace.linesOf(cause) : List.of());
    }

    private static String firstLine(Throwable thrown) {
        String message = thrown.getMessage();
        return Identities.classOf(thrown).getName()
                + (message == null ? "" : ": " + message.lines().findFirst().orElse(""));
    }

    private static String at(StackTraceElement[] frames) {
        for (StackTraceElement frame : frames) {
            if (ProgramLoader.NAME.equals(frame.getClassLoaderName()) && frame.getLineNumber() > 0) {
                return " at " + frame.getFileName() + ":" + frame.getLineNumber();
            }
        }
        return "";
    }
}
