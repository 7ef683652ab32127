package idem.client;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One {@code idem serve}, which runs one command at a time. It ends with its standard input, and so with this JVM. */
final class ServeProcess {
    private static final int PROTOCOL = 1;
    private static final int MOST_REPORT_LINES = 1000;
    private static final int GRACE_S = 5;
    private static final Gson GSON = new Gson();

    private final String command;
    private final Process process;
    private final Thread reader = new Thread(this::read, "idem-client");
    private final Thread errorReader = new Thread(this::readErrors, "idem-client-errors");

    /** The output, and then nothing for its end. A thread reads it, since reading a pipe can't be interrupted. */
    private final BlockingQueue<Optional<String>> output = new LinkedBlockingQueue<>(MOST_REPORT_LINES);

    private final Deque<String> report = new LinkedBlockingDeque<>();
    private boolean hasGreeted;
    private boolean isLast;

    private ServeProcess(String command, Process process) {
        this.command = command;
        this.process = process;
    }

    static ServeProcess start(String command) {
        try {
            var started = new ServeProcess(command, new ProcessBuilder(command, "serve").start());
            for (Thread thread : List.of(started.reader, started.errorReader)) {
                thread.setDaemon(true);
                thread.start();
            }
            return started;
        } catch (IOException e) {
            throw IdemException.ofProcess("can't start " + command + " (" + e.getMessage()
                    + "); put Idem's bin on PATH, or give IdemClient its command");
        }
    }

    /** Says whether the last command was answered in full, and the process waits for another. */
    boolean isUsable() {
        return !isLast && process.isAlive();
    }

    /** Runs a command that has {@code --json}, and returns the objects that it printed, or throws its error. */
    List<JsonObject> run(List<String> arguments, Consumer<String> onWarning) throws InterruptedException {
        isLast = true;
        report.clear();
        if (!hasGreeted) {
            JsonObject greeting = receive();
            if (!greeting.has("protocol") || greeting.get("protocol").getAsInt() != PROTOCOL) {
                throw IdemException.ofProcess(
                        command + " is of another release than this client; use the idem-client that came with it");
            }
            hasGreeted = true;
        }
        send(arguments);
        List<JsonObject> answers = new ArrayList<>();
        JsonObject message = receive();
        for (; !message.has("exit_code"); message = receive()) {
            if (message.has("out")) {
                answers.add(JsonParser.parseString(Answers.text(message, "out")).getAsJsonObject());
            } else {
                note(Answers.text(message, "err"));
                if (message.get("warning").getAsBoolean()) {
                    onWarning.accept(Answers.text(message, "err"));
                }
            }
        }
        isLast = message.get("last").getAsBoolean();
        int exitCode = message.get("exit_code").getAsInt();
        if (exitCode != 0) {
            throw IdemException.ofCommand(
                    exitCode,
                    String.join("\n", report),
                    answers.isEmpty() ? new JsonObject() : answers.get(answers.size() - 1));
        }
        return answers;
    }

    /** Ends the process. Any thread may call this. */
    void stop() {
        try {
            process.getOutputStream().close();
            if (!process.waitFor(GRACE_S, TimeUnit.SECONDS)) {
                kill();
            }
        } catch (IOException e) {
            kill();
        } catch (InterruptedException e) {
            kill();
            Thread.currentThread().interrupt();
        }
    }

    /** Ends the process and the reader, for the one thread that uses them. */
    void close() {
        reader.interrupt();
        stop();
    }

    private void kill() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.toHandle().destroyForcibly();
    }

    private void send(List<String> arguments) {
        try {
            Writer input = process.outputWriter(StandardCharsets.UTF_8);
            input.write(GSON.toJson(arguments) + "\n");
            input.flush();
        } catch (IOException e) {
            // The process has ended, and what it wrote last says why.
            note("it did not take the command (" + e.getMessage() + ")");
        }
    }

    private JsonObject receive() throws InterruptedException {
        for (Optional<String> line = output.take(); line.isPresent(); line = output.take()) {
            if (line.get().startsWith("{\"")) {
                try {
                    return JsonParser.parseString(line.get()).getAsJsonObject();
                } catch (JsonParseException e) {
                    break;
                }
            }
            if (!line.get().isBlank()) {
                // A script around the command wrote this.
                note(line.get());
            }
        }
        stop();
        errorReader.join(TimeUnit.SECONDS.toMillis(GRACE_S));
        report.addFirst("`" + command + " serve` ended with exit code " + process.waitFor() + " before it answered"
                + (hasGreeted ? "; runs go on, and a submission with a key is safe to repeat" : ""));
        throw IdemException.ofProcess(String.join("\n", report));
    }

    private void note(String line) {
        if (report.size() >= MOST_REPORT_LINES) {
            report.pollFirst();
        }
        report.addLast(line);
    }

    /** The launcher, the JVM and its agents write here, and any of it could look like an answer. */
    private void readErrors() {
        try (BufferedReader lines = process.errorReader(StandardCharsets.UTF_8)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                note(line);
            }
        } catch (IOException e) {
            note("its errors could not be read (" + e.getMessage() + ")");
        }
    }

    private void read() {
        try {
            try (BufferedReader lines = process.inputReader(StandardCharsets.UTF_8)) {
                for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                    output.put(Optional.of(line));
                }
            } catch (IOException e) {
                output.put(Optional.of("its output could not be read (" + e.getMessage() + ")"));
            }
            output.put(Optional.empty());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
