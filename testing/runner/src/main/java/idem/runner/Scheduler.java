package idem.runner;

import idem.runner.Machine.Slot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Runs classes side by side without letting one slow another that has deadlines. A class on the real clock has a lane of
 * cores to itself. It mostly waits, so simulations, which only compute, use what it leaves at the lowest priority.
 */
final class Scheduler {
    /** Runs one class to its end. */
    interface Job {
        Result run(TestClass test, Slot slot) throws IOException, InterruptedException;
    }

    private Scheduler() {}

    /** Starts the classes of each kind in the order given. */
    static List<Result> run(List<TestClass> tests, Machine machine, Job job)
            throws InterruptedException, ExecutionException {
        Queue<TestClass> real = new ConcurrentLinkedQueue<>();
        Queue<TestClass> simulated = new ConcurrentLinkedQueue<>();
        tests.forEach(test -> (test.isSimulated() ? simulated : real).add(test));
        List<Callable<List<Result>>> workers = new ArrayList<>();
        for (Slot lane : machine.lanes()) {
            workers.add(() -> Stream.concat(
                            drain(real, lane, job).stream(), drain(simulated, machine.background(), job).stream())
                    .toList());
        }
        for (int i = 0; i < machine.simulations(); i++) {
            workers.add(() -> drain(simulated, machine.background(), job));
        }
        List<Result> results = new ArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<List<Result>> worker : threads.invokeAll(workers)) {
                results.addAll(worker.get());
            }
        }
        return results;
    }

    private static List<Result> drain(Queue<TestClass> queue, Slot slot, Job job)
            throws IOException, InterruptedException {
        List<Result> results = new ArrayList<>();
        for (TestClass test = queue.poll(); test != null; test = queue.poll()) {
            results.add(job.run(test, slot));
        }
        return results;
    }
}
