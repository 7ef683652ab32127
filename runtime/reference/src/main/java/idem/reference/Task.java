package idem.reference;

import idem.api.Future;
import idem.api.RequestFailedException;
import idem.api.spi.Activity;
import idem.api.spi.InputReader;
import idem.api.spi.Misuse;
import idem.api.spi.NamedFuture;
import idem.api.spi.TaskActivity;
import idem.verifier.logs.LogMessage;
import idem.verifier.outcome.Route;
import idem.verifier.outcome.ThrowSite;
import idem.verifier.outcome.Thrown;
import idem.verifier.outcome.Trace;
import idem.verifier.runtime.Exceptions;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One call of {@link idem.api.Idem#task}. It has a thread of its own from the start, whether or not anybody waits. */
record Task(Function<@Nullable Object, ?> function, Words argument, Promise<?> promise) {
    static Words argumentOf(@Nullable Object value) {
        Words words = Encoder.value(value);
        if (words.named().stream().anyMatch(NamedFuture.class::isInstance)) {
            throw Misuse.futureForTask();
        }
        return words;
    }

    void start(Run run, String callerName) {
        Motion motion = run.motion;
        motion.start(() -> {
            if (motion.isAborted()) {
                return;
            }
            try {
                var passedOn = new AtomicLong();
                promise.fill(run.taskTurns.run(() -> {
                    Activity.enter(activity(run, callerName, passedOn));
                    return reply(run, callerName);
                }));
                motion.pause();
            } catch (InterruptedException | RuntimeException | Error e) {
                if (motion.goesOnDespite(callerName, e)) {
                    promise.abandon(callerName, e);
                    motion.pause();
                }
            }
        });
    }

    /** Takes the count of the messages that have been {@code passedOn}, so that a repeat logs none twice. */
    private Activity activity(Run run, String callerName, AtomicLong passedOn) {
        return new TaskActivity() {
            @Override
            public @Nullable Object copy(@Nullable Object value) {
                return new Decoder(argumentOf(value)).value();
            }

            @Override
            public InputReader input() {
                return run.input();
            }

            @Override
            public void log(String label, String text, @Nullable Throwable thrown) {
                var author = LogMessage.Author.ofTask(promise.caller(), callerName, promise.number());
                if (++logged > passedOn.get()) {
                    run.log.accept(LogMessage.of(author, logged, 0, label, text, thrown));
                    passedOn.set(logged);
                }
            }
        };
    }

    @SuppressWarnings("NullAway") // A result may be null, whatever its type.
    private Words reply(Run run, String callerName) {
        try {
            return Encoder.value(Future.of(function.apply(new Decoder(argument).value())));
        } catch (Throwable thrown) {
            RequestFailedException failed = Exceptions.summary(thrown);
            Trace trace = Trace.of(ThrowSite.ofTask(promise.caller(), callerName, promise.number()), thrown, failed);
            run.threw(Thrown.byTask(trace.site(), String.valueOf(failed.getMessage())), trace);
            promise.route = Route.of(trace);
            return Encoder.failure(failed);
        }
    }
}
