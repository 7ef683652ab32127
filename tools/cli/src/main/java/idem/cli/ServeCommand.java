package idem.cli;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.command.FileTrouble;
import idem.cli.command.Subcommand;
import idem.cli.report.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code idem serve}, the process behind the clients for Python and Java. It runs the same commands as a fresh process,
 * one at a time, and spares each the start of a JVM.
 *
 * <pre>
 * output  {"protocol":1}
 * input   ["submit","hello","--detach","--json"]
 * output  {"err":"a line of standard error","warning":false}    any number of these two, as they are written
 *         {"out":"a line of standard output"}
 *         {"exit_code":0,"last":false}                          if it is the last, this process ends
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

    /** The others start processes, or need a JVM with options of its own. */
    private static final List<String> COMMANDS =
            List.of("check", "submit", "wait", "runs", "status", "logs", "results", "cancel", "delete", "hold");

    @Option(
            names = "--commands",
            paramLabel = "N",
            description = "End after this many commands, so that nothing can pile up (default: ${DEFAULT-VALUE}).")
    private int mostCommands = 1000;

    private final BlockingQueue<String> requests = new ArrayBlockingQueue<>(1);

    @Override
    public Integer call() throws InterruptedException {
        Thread.ofPlatform().name("requests").daemon().start(this::readUntilTheEnd);
        send(new Json().put("protocol", PROTOCOL));
        for (int served = 1; ; served++) {
            int exitCode = serve(nextRequest());
            // A failure may leave a wiring that still runs, or a class that a full heap kept from being initialized.
            boolean isLast = served >= mostCommands || (exitCode != ExitCode.DONE && exitCode != ExitCode.NOT_OVER);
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
                if (!requests.offer(line)) {
                    Errors.say(stderr(), "a command came too early; send each after the last one's exit_code");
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

    private String nextRequest() throws InterruptedException {
        String request = requests.poll(IDLE_S, TimeUnit.SECONDS);
        if (request != null) {
            return request;
        }
        // An idle JVM would keep the heap that a large input took.
        System.gc();
        return requests.take();
    }

    private int serve(String request) {
        try (var out = new PrintWriter(
                        new LineStream(line -> send(new Json().put("out", line))), true, StandardCharsets.UTF_8);
                var errors = new PrintStream(new LineStream(this::sendError), true, StandardCharsets.UTF_8);
                var err = new PrintWriter(errors, true, StandardCharsets.UTF_8)) {
            // The wiring's output and the libraries' warnings go to these.
            System.setOut(errors);
            System.setErr(errors);
            List<String> arguments = parse(request);
            if (arguments.isEmpty() || !COMMANDS.contains(arguments.getFirst())) {
                Errors.say(err, "serve takes a JSON array of strings, which begins with one of " + COMMANDS);
                return ExitCode.BAD_USAGE_OR_INPUT;
            }
            return IdemCommand.execute(out, err, arguments.toArray(String[]::new));
        }
    }

    /** Returns no arguments for anything but an array of them. */
    private static List<String> parse(String request) {
        try {
            String[] arguments = new Gson().fromJson(request, String[].class);
            return arguments == null || Arrays.stream(arguments).anyMatch(Objects::isNull)
                    ? List.of()
                    : List.of(arguments);
        } catch (JsonParseException _) {
            return List.of();
        }
    }

    private void sendError(String line) {
        send(new Json().put("err", line).put("warning", line.matches("(?s)(idem: )?warning: .*")));
    }

    /** The JVM writes its own warnings to the same stream, and may be in the middle of a line. */
    private void send(Json message) {
        stdout().println("\n" + message);
    }
}
