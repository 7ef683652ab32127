package idem.client;

import com.google.gson.JsonObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Gives a submission a process of its own, since it loads a program. All other calls that are under way share one. */
final class ProcessPool {
    private static final int MOST_SUBMITTING = 4;

    private final String command;
    private final Consumer<String> onWarning;
    private final Semaphore submitting = new Semaphore(MOST_SUBMITTING, true);
    private final Map<ServeProcess, Integer> calls = new LinkedHashMap<>();
    private Optional<ServeProcess> shared = Optional.empty();
    private boolean isClosed;

    ProcessPool(String command, Consumer<String> onWarning) {
        this.command = command;
        this.onWarning = onWarning;
    }

    List<JsonObject> call(List<String> arguments) throws InterruptedException {
        if (!arguments.get(0).equals("submit")) {
            return call(arguments, false);
        }
        submitting.acquire();
        try {
            return call(arguments, true);
        } finally {
            submitting.release();
        }
    }

    void close() {
        List<ServeProcess> all;
        synchronized (this) {
            isClosed = true;
            all = List.copyOf(calls.keySet());
        }
        all.forEach(ServeProcess::stop);
    }

    private List<JsonObject> call(List<String> arguments, boolean alone) throws InterruptedException {
        ServeProcess process = take(alone);
        try {
            return process.run(arguments, alone, onWarning);
        } finally {
            if (!giveBack(process)) {
                process.stop();
            }
        }
    }

    private synchronized ServeProcess take(boolean alone) {
        if (isClosed) {
            throw new IllegalStateException("this client is closed; make another, and get the run from its `run`");
        }
        // Only one that has died is both idle and of no use.
        calls.entrySet().removeIf(each -> each.getValue() == 0 && !each.getKey().isUsable());
        ServeProcess process = shared.filter(each -> !alone && each.isUsable())
                .or(() -> calls.entrySet().stream()
                        .filter(each -> each.getValue() == 0)
                        .map(Map.Entry::getKey)
                        .findFirst())
                .orElseGet(() -> ServeProcess.start(command));
        shared = alone ? shared : Optional.of(process);
        calls.merge(process, 1, Integer::sum);
        return process;
    }

    /** Says whether the process is still wanted. */
    private synchronized boolean giveBack(ServeProcess process) {
        if (calls.merge(process, -1, Integer::sum) > 0) {
            return true;
        }
        shared = shared.filter(each -> !each.equals(process));
        boolean stays = process.isUsable();
        if (!stays) {
            calls.remove(process);
        }
        return stays;
    }
}
