package idem.client;

import com.google.gson.JsonObject;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Gives each call a process of its own, and keeps a few for later calls. */
final class ProcessPool {
    private static final int MOST_IDLE = 4;

    private final String command;
    private final Consumer<String> onWarning;
    private final Deque<ServeProcess> idle = new ArrayDeque<>();
    private final Set<ServeProcess> busy = new HashSet<>();
    private boolean isClosed;

    ProcessPool(String command, Consumer<String> onWarning) {
        this.command = command;
        this.onWarning = onWarning;
    }

    List<JsonObject> call(List<String> arguments) throws InterruptedException {
        ServeProcess process = take();
        try {
            return process.run(arguments, onWarning);
        } finally {
            if (!keep(process)) {
                process.close();
            }
        }
    }

    void close() {
        List<ServeProcess> unused;
        List<ServeProcess> inUse;
        synchronized (this) {
            isClosed = true;
            unused = List.copyOf(idle);
            inUse = List.copyOf(busy);
            idle.clear();
        }
        unused.forEach(ServeProcess::close);
        inUse.forEach(ServeProcess::stop);
    }

    private synchronized ServeProcess take() {
        if (isClosed) {
            throw new IllegalStateException("this client is closed; make another, and get the run from its `run`");
        }
        while (!idle.isEmpty() && !idle.getLast().isUsable()) {
            idle.removeLast().close();
        }
        ServeProcess process = idle.isEmpty() ? ServeProcess.start(command) : idle.removeLast();
        busy.add(process);
        return process;
    }

    private synchronized boolean keep(ServeProcess process) {
        busy.remove(process);
        return !isClosed && process.isUsable() && idle.size() < MOST_IDLE && idle.add(process);
    }
}
