package idem.client;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One {@code idem serve}, which runs one command that has it alone, or many side by side. It ends with its standard input, and so with this JVM. */
final class ServeProcess {
    private static final int PROTOCOL = 1;
    private static final int MOST_REPORT_LINES = 1000;
    private static final int GRACE_S = 5;
    private static final Gson GSON = new Gson();

    /** Stands for the id of a command that has the process alone, and so is sent without one. */
    private static final long ALONE = 0;

    private final String command;
    private final Process process;

    /** Reading a pipe can't be interrupted, so a thread hands each message to its call, and then nothing for the end. */
    private final Thread reader = new Thread(this::read, "idem-client");

    private final Thread errorReader = new Thread(this::readErrors, "idem-client-errors");
    private final Map<Long, BlockingQueue<Optional<JsonObject>>> mailboxes = new ConcurrentHashMap<>();
    private final AtomicLong lastId = new AtomicLong(ALONE);
    private final Deque<String> loose = new LinkedBlockingDeque<>();
    private final CountDownLatch begun = new CountDownLatch(1);
    private volatile Optional<JsonObject> greeting = Optional.empty();
    private volatile boolean hasEnded;
    private volatile boolean isLast;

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

    /** Says whether the process takes further commands. */
    boolean isUsable() {
        return !isLast && !hasEnded && process.isAlive();
    }

    /** Runs a command that has {@code --json}, and returns the objects that it printed, or throws its error. */
    List<JsonObject> run(List<String> arguments, boolean alone, Consumer<String> onWarning)
            throws InterruptedException {
        long id = alone ? ALONE : lastId.incrementAndGet();
        BlockingQueue<Optional<JsonObject>> mailbox = new LinkedBlockingQueue<>();
        Deque<String> report = new ArrayDeque<>();
        List<JsonObject> answers = new ArrayList<>();
        boolean isOver = false;
        mailboxes.put(id, mailbox);
        try {
            awaitGreeting();
            send(alone ? arguments : Map.of("id", id, "arguments", arguments));
            JsonObject message = receive(mailbox, report);
            for (; !message.has("exit_code"); message = receive(mailbox, report)) {
                if (message.has("out")) {
                    answers.add(
                            JsonParser.parseString(Answers.text(message, "out")).getAsJsonObject());
                } else {
                    note(Answers.text(message, "err"), report);
                    if (message.get("warning").getAsBoolean()) {
                        onWarning.accept(Answers.text(message, "err"));
                    }
                }
            }
            isOver = true;
            return conclude(message, answers, report);
        } finally {
            if (!isOver) {
                interrupt(id, mailbox);
            }
            mailboxes.remove(id);
        }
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

    private void kill() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.toHandle().destroyForcibly();
    }

    private void awaitGreeting() throws InterruptedException {
        begun.await();
        if (greeting.filter(
                        first -> !first.has("protocol") || first.get("protocol").getAsInt() != PROTOCOL)
                .isPresent()) {
            throw IdemException.ofProcess(
                    command + " is of another release than this client; use the idem-client that came with it");
        }
    }

    private List<JsonObject> conclude(JsonObject end, List<JsonObject> answers, Deque<String> report) {
        if (end.get("last").getAsBoolean()) {
            isLast = true;
        }
        String said = withLoose(report);
        loose.clear();
        int exitCode = end.get("exit_code").getAsInt();
        if (exitCode != 0) {
            throw IdemException.ofCommand(
                    exitCode, said, answers.isEmpty() ? new JsonObject() : answers.get(answers.size() - 1));
        }
        return answers;
    }

    /** Stops a command whose caller has gone, lest it go on writing files. Without other calls, the process just ends. */
    private void interrupt(long id, BlockingQueue<Optional<JsonObject>> mailbox) {
        if (id != ALONE && mailboxes.size() > 1 && greeting.isPresent() && !hasEnded) {
            send(Map.of("id", id, "interrupt", true));
            try {
                Optional<JsonObject> message;
                while ((message = mailbox.poll(GRACE_S, TimeUnit.SECONDS)) != null && message.isPresent()) {
                    if (message.get().has("exit_code")) {
                        return;
                    }
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
        isLast = true;
    }

    private synchronized void send(Object request) {
        try {
            Writer input = process.outputWriter(StandardCharsets.UTF_8);
            input.write(GSON.toJson(request) + "\n");
            input.flush();
        } catch (IOException e) {
            // The process has ended, and what it wrote last says why.
            note("it did not take the command (" + e.getMessage() + ")", loose);
        }
    }

    private JsonObject receive(BlockingQueue<Optional<JsonObject>> mailbox, Deque<String> report)
            throws InterruptedException {
        Optional<JsonObject> message = hasEnded && mailbox.isEmpty() ? Optional.empty() : mailbox.take();
        if (message.isPresent()) {
            return message.get();
        }
        stop();
        errorReader.join(TimeUnit.SECONDS.toMillis(GRACE_S));
        throw IdemException.ofProcess("`" + command + " serve` ended with exit code " + process.waitFor()
                + " before it answered"
                + (greeting.isPresent() ? "; runs go on, and a submission with a key is safe to repeat" : "")
                + ("\n" + withLoose(report)).stripTrailing());
    }

    private String withLoose(Deque<String> report) {
        return Stream.concat(loose.stream(), report.stream()).collect(Collectors.joining("\n"));
    }

    private static void note(String line, Deque<String> report) {
        if (report.size() >= MOST_REPORT_LINES) {
            report.pollFirst();
        }
        report.addLast(line);
    }

    /** The launcher, the JVM and its agents write here, and any of it could look like an answer. */
    private void readErrors() {
        try (BufferedReader lines = process.errorReader(StandardCharsets.UTF_8)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                note(line, loose);
            }
        } catch (IOException e) {
            note("its errors could not be read (" + e.getMessage() + ")", loose);
        }
    }

    private void read() {
        try (BufferedReader lines = process.inputReader(StandardCharsets.UTF_8)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.startsWith("{\"")) {
                    deliver(JsonParser.parseString(line).getAsJsonObject());
                } else if (!line.isBlank()) {
                    // A script around the command wrote this.
                    note(line, loose);
                }
            }
        } catch (IOException | JsonParseException e) {
            note("its output could not be read (" + e.getMessage() + ")", loose);
        } finally {
            hasEnded = true;
            begun.countDown();
            mailboxes.values().forEach(mailbox -> mailbox.add(Optional.empty()));
        }
    }

    private void deliver(JsonObject message) {
        BlockingQueue<Optional<JsonObject>> mailbox =
                mailboxes.get(message.has("id") ? message.get("id").getAsLong() : ALONE);
        if (greeting.isEmpty()) {
            greeting = Optional.of(message);
            begun.countDown();
        } else if (mailbox != null) {
            mailbox.add(Optional.of(message));
        } else if (message.has("err")) {
            note(Answers.text(message, "err"), loose);
        }
    }
}
