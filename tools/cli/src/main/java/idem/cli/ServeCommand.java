package idem.cli;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.reflect.TypeToken;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.command.FileTrouble;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cli.report.Json;
import idem.verifier.input.NamelessFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code idem serve}, the process behind the clients for Python and Java. It runs the same commands as a fresh process, and
 * spares each the start of a JVM. A command without an id has the process to itself. Those with ids run side by side.
 *
 * <pre>
 * output  {"protocol":1}
 * input   ["submit","hello","--detach","--json"]
 * output  {"err":"a line of standard error","warning":false}    any number of these two, as they are written
 *         {"out":"a line of standard output"}
 *         {"exit_code":0,"last":false}                          if it is the last, this process takes no more
 * input   {"id":7,"arguments":["wait","3","--json"]}            each line of its output has that id too
 *         {"id":7,"interrupt":true}
 * </pre>
 */
@Command(
        name = "serve",
        description = {
            "Run commands that come as lines of JSON, for the Python and Java clients.",
            "It ends as soon as its standard input does. docs/clients.md describes the lines."
        })
final class ServeCommand extends Subcommand {
    private static final int PROTOCOL = 1;
    private static final int IDLE_S = 10;

    /** These load no program, so nothing of one can outlast them or fill the heap. */
    private static final List<String> SHARING =
            List.of("wait", "runs", "status", "logs", "results", "cancel", "delete", "hold");

    /** The others start processes, or need a JVM with options of its own. */
    private static final List<String> COMMANDS =
            Stream.concat(Stream.of("check", "submit"), SHARING.stream()).toList();

    /** A line of input. One that makes no sense has no arguments. */
    private record Request(@Nullable Long id, @Nullable List<String> arguments, boolean interrupt) {}

    @Option(
            names = "--commands",
            paramLabel = "N",
            description = "End after this many commands, so that nothing can pile up (default: ${DEFAULT-VALUE}).")
    private int mostCommands = 1000;

    private final BlockingQueue<Request> requests = new ArrayBlockingQueue<>(1);
    private final Map<Long, Thread> sharing = new ConcurrentHashMap<>();
    private final AtomicInteger served = new AtomicInteger();
    private volatile boolean isExhausted;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterOption.keepConnections();
        PrintStream loose = errorsOf(null);
        sendLooseOutputTo(loose);
        Thread.ofPlatform().name("requests").daemon().start(this::readUntilTheEnd);
        send(new Json().put("protocol", PROTOCOL));
        while (true) {
            int exitCode = serve(nextRequest());
            sendLooseOutputTo(loose);
            // Only a command that has the process to itself opens an input.
            NamelessFiles.closeAll();
            // A failure may leave a wiring that still runs, or a class that a full heap kept from being initialized.
            boolean isLast = served.incrementAndGet() >= mostCommands
                    || (exitCode != ExitCode.DONE && exitCode != ExitCode.NOT_OVER);
            send(new Json().put("exit_code", exitCode).put("last", isLast));
            if (isLast) {
                return ExitCode.DONE;
            }
        }
    }

    /** The input ends when the parent does, however it dies. Shutdown hooks could block on output that nobody reads. */
    private void readUntilTheEnd() {
        int exitCode = ExitCode.RUN_FAILED;
        try (var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                if (!take(parse(line))) {
                    Errors.say(
                            stderr(),
                            "a command came too early; send each after the last one's exit_code, or give them different ids");
                    exitCode = ExitCode.BAD_USAGE_OR_INPUT;
                    return;
                }
            }
            exitCode = ExitCode.DONE;
        } catch (IOException e) {
            Errors.say(stderr(), "can't read standard input (" + FileTrouble.reason(e) + ")");
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }

    private boolean take(Request request) {
        Long id = request.id();
        if (id == null) {
            return sharing.isEmpty() && requests.offer(request);
        }
        if (request.interrupt()) {
            Optional.ofNullable(sharing.get(id)).ifPresent(Thread::interrupt);
            return true;
        }
        Thread thread = Thread.ofPlatform().name("command-" + id).daemon().unstarted(() -> serveBesideOthers(request));
        if (sharing.putIfAbsent(id, thread) != null) {
            return false;
        }
        thread.start();
        return true;
    }

    /** While others are under way, a count is no reason to have the client start a second process. */
    private void serveBesideOthers(Request request) {
        int exitCode = ExitCode.RUN_FAILED;
        try {
            exitCode = serve(request);
        } finally {
            sharing.remove(request.id());
            boolean isLast = (served.incrementAndGet() >= mostCommands && sharing.isEmpty()) || isExhausted;
            send(about(request.id()).put("exit_code", exitCode).put("last", isLast));
        }
    }

    private Request nextRequest() throws InterruptedException {
        int servedThen = served.get();
        int servedWhenCollected = -1;
        while (true) {
            Request request = requests.poll(IDLE_S, TimeUnit.SECONDS);
            if (request != null) {
                return request;
            }
            if (served.get() == servedThen && servedThen != servedWhenCollected) {
                // An idle JVM would keep the heap that a large input took.
                System.gc();
                servedWhenCollected = servedThen;
            }
            servedThen = served.get();
        }
    }

    private int serve(Request request) {
        Long id = request.id();
        try (var out = new PrintWriter(
                        new LineStream(line -> send(about(id).put("out", line))), true, StandardCharsets.UTF_8);
                var errors = errorsOf(id);
                var err = new PrintWriter(errors, true, StandardCharsets.UTF_8)) {
            if (id == null) {
                sendLooseOutputTo(errors);
            }
            List<String> arguments = Objects.requireNonNullElse(request.arguments(), List.of());
            List<String> allowed = id == null ? COMMANDS : SHARING;
            if (arguments.isEmpty()
                    || arguments.stream().anyMatch(Objects::isNull)
                    || !allowed.contains(arguments.getFirst())) {
                Errors.say(err, "serve takes a JSON array of strings, which begins with one of " + allowed);
                return ExitCode.BAD_USAGE_OR_INPUT;
            }
            return IdemCommand.execute(out, err, () -> isExhausted = true, arguments.toArray(String[]::new));
        }
    }

    /** That is the wiring's output and the libraries' warnings. Never change it while a command starts, or picocli gives that the former stream. */
    private static void sendLooseOutputTo(PrintStream errors) {
        System.setOut(errors);
        System.setErr(errors);
    }

    private PrintStream errorsOf(@Nullable Long id) {
        var lines = new LineStream(
                line -> send(about(id).put("err", line).put("warning", line.matches("(?s)(idem: )?warning: .*"))));
        return new PrintStream(lines, true, StandardCharsets.UTF_8);
    }

    private static Request parse(String line) {
        try {
            JsonElement json = JsonParser.parseString(line);
            return json.isJsonObject()
                    ? new Gson().fromJson(json, Request.class)
                    : new Request(null, new Gson().fromJson(json, new TypeToken<List<String>>() {}), false);
        } catch (JsonParseException _) {
            return new Request(null, null, false);
        }
    }

    private static Json about(@Nullable Long id) {
        return id == null ? new Json() : new Json().put("id", id);
    }

    /** The JVM writes its own warnings to the same stream, and may be in the middle of a line. */
    private void send(Json message) {
        stdout().println("\n" + message);
    }
}
