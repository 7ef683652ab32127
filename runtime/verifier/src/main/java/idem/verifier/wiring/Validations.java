package idem.verifier.wiring;

import idem.verifier.refusal.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** The checks of {@link idem.api.Wiring#validate}. Only the wiring's thread may call it. */
final class Validations implements AutoCloseable {
    private final WiringActivity wiring;
    private final Findings findings;
    private final ExecutorService pool;
    private final List<CompletableFuture<List<Refusal>>> begun = new ArrayList<>();

    Validations(WiringActivity wiring, Findings findings, ThreadFactory threads) {
        this.wiring = wiring;
        this.findings = findings;
        pool = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors(), threads);
    }

    /** Takes a check that shares nothing with the wiring. */
    void begin(Runnable check) {
        Findings own = findings.forAnotherThread();
        WiringActivity activity = wiring.forAnotherThread(own);
        begun.add(CompletableFuture.supplyAsync(
                () -> {
                    var _ = activity.run(check);
                    return own.refusals();
                },
                pool));
    }

    /** Waits for each in turn, so that what it throws, or adds to the findings, does not depend on which was quicker. */
    void await() {
        try {
            begun.forEach(check -> findings.refusals().addAll(check.join()));
        } catch (CompletionException e) {
            switch (e.getCause()) {
                case RuntimeException thrown -> throw thrown;
                case Error thrown -> throw thrown;
                case null, default -> throw e;
            }
        }
    }

    /** Begins no more. Whoever made the threads stops those that are still running. */
    @Override
    public void close() {
        pool.shutdownNow();
    }
}
