package idem.oasis;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.oasis.model.Hazard;
import idem.oasis.reports.EventLoss;
import idem.oasis.reports.LossStream;
import idem.oasis.reports.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The active objects that take every event through an analysis, and publish the results. */
public final class EventLoop {
    private static final int MAX_WORKERS = 32;

    /** Each task that waits holds a copy of the analysis. */
    private static final int TASKS_AHEAD = 2;

    private static final String STREAM = "gul.bin";

    /** Holds the analysis, so that it is stored once, and each node's workers share one copy. */
    public interface Library {
        Future<Analysis> analysis();
    }

    /** Holds some events' hazards. */
    public interface Worker {
        Future<List<Batch.Outcome>> run(Future<Analysis> analysis);
    }

    /** Publishes results from all the workers' losses. */
    public interface Reporter {
        void report(List<Future<List<Batch.Outcome>>> outcomes);
    }

    private final Wiring wiring;
    private final List<Future<List<Batch.Outcome>>> outcomes = new ArrayList<>();

    EventLoop(Wiring wiring, Analysis analysis, List<Hazard> hazards) {
        this.wiring = wiring;
        Future<Analysis> shared =
                wiring.create("library", Library.class, new Shelf(analysis)).analysis();
        List<List<Hazard>> batches = Batch.split(analysis, hazards);
        int workers = Math.min(batches.size(), MAX_WORKERS);
        for (int worker = 0; worker < workers; worker++) {
            List<List<Hazard>> own = new ArrayList<>();
            for (int batch = worker; batch < batches.size(); batch += workers) {
                own.add(batches.get(batch));
            }
            outcomes.add(wiring.create("worker-" + worker, Worker.class, new BatchWorker(own))
                    .run(shared));
        }
        if (analysis.streamed()) {
            Reporter reporter = new StreamReporter(analysis.sampling().samples(), wiring.publisher(STREAM));
            wiring.create("stream", Reporter.class, reporter).report(outcomes);
        }
    }

    /** Has a report made of one of the analysis's summary sets, as results whose names are {@code name}, an underscore and more. */
    void report(String name, int summarySet, Report report) {
        wiring.create(name, Reporter.class, new SummaryReporter(summarySet, report, wiring.publisher(name + "_*")))
                .report(outcomes);
    }

    private record Shelf(Analysis kept) implements Library {
        @Override
        public Future<Analysis> analysis() {
            return Future.of(kept);
        }
    }

    private record BatchWorker(List<List<Hazard>> batches) implements Worker {
        @Override
        public Future<List<Batch.Outcome>> run(Future<Analysis> shared) {
            Analysis analysis = shared.get();
            List<Future<Batch.Outcome>> tasks = new ArrayList<>();
            List<Batch.Outcome> done = new ArrayList<>();
            int started = 0;
            while (done.size() < batches.size()) {
                while (started < batches.size() && tasks.size() < TASKS_AHEAD) {
                    tasks.add(Idem.task(Batch::run, new Batch(analysis, batches.get(started++))));
                }
                done.add(tasks.removeFirst().get());
            }
            return Future.of(done);
        }
    }

    private record SummaryReporter(int summarySet, Report report, Publisher results) implements Reporter {
        @Override
        public void report(List<Future<List<Batch.Outcome>>> outcomes) {
            List<EventLoss> losses = new ArrayList<>();
            for (Future<List<Batch.Outcome>> worker : outcomes) {
                for (Batch.Outcome outcome : worker.get()) {
                    losses.addAll(outcome.bySummarySet().get(summarySet));
                }
            }
            losses.sort(Comparator.comparingInt(EventLoss::event).thenComparingInt(EventLoss::summaryId));
            report.publish(losses, results);
        }
    }

    private record StreamReporter(int samples, Publisher results) implements Reporter {
        @Override
        public void report(List<Future<List<Batch.Outcome>>> outcomes) {
            List<LossStream.Part> parts = new ArrayList<>();
            for (Future<List<Batch.Outcome>> worker : outcomes) {
                for (Batch.Outcome outcome : worker.get()) {
                    parts.addAll(outcome.stream());
                }
            }
            parts.sort(Comparator.comparingInt(LossStream.Part::event));
            results.publish(STREAM, LossStream.join(parts, samples));
        }
    }
}
