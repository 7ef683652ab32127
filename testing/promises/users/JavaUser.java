import com.google.gson.Gson;
import idem.client.*;
import java.nio.file.*;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Callable;

/** Uses the Java client as the manual shows, and prints what it saw as JSON. operating.py knows what that must be. */
public final class JavaUser {
    public static void main(String[] arguments) throws Exception {
        Path cluster = Path.of(arguments[0]);
        Submission probe = Submission.ofJar(Path.of(arguments[2])).name("scripted");
        Map<String, Object> seen = new TreeMap<>();
        try (var idem = new IdemClient(cluster, arguments[1], System.err::println);
                var absent = new IdemClient(cluster, arguments[1] + "-absent", System.err::println)) {
            Submission tally = Submission.ofExample("tally").set("reports", "3").name("scripted");
            Outcome outcome = idem.submit(tally).await(Path.of(arguments[3]));
            Map<String, String> files = new TreeMap<>();
            for (var file : outcome.files().entrySet()) {
                byte[] hash = MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file.getValue()));
                files.put(file.getKey(), HexFormat.of().formatHex(hash));
            }
            seen.put("outcome", Map.of("receipt", outcome.receipt(), "files", files));

            Run endless = idem.submit(probe.entry("Serving").set("tills", "1").set("days", "2").set("doom", "3"));
            List<String> errors = new ArrayList<>();
            errors.add(errorOf(() -> idem.submit(Submission.ofJar(Path.of("missing.jar")))));
            errors.add(errorOf(() -> idem.submit(Submission.ofExample("racy"))));
            errors.add(errorOf(idem.submit(probe.entry("Rules").set("breach", "1"))::await));
            errors.add(errorOf(() -> endless.await(null, Duration.ofSeconds(1))));
            endless.cancel();
            errors.add(errorOf(endless::await));
            errors.add(errorOf(absent::runs));
            seen.put("errors", errors);
            idem.runs();
        }
        seen.put("subprocesses after close", ProcessHandle.current().children().count());
        System.out.println(new Gson().toJson(seen));
    }

    private static String errorOf(Callable<?> call) throws Exception {
        try {
            call.call();
            return "none";
        } catch (IdemException e) {
            return e.kind().name();
        }
    }
}
