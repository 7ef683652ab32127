package idem.cli.archive;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sends requests to the server that the environment names, with the keys that it gives. It seeks neither anywhere else. */
final class S3Endpoint {
    private static final String ENDPOINT = "AWS_ENDPOINT_URL";
    private static final int MOST_ATTEMPTS = 6;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(200);
    private static final Set<Integer> PASSING_STATUSES = Set.of(408, 429, 500, 502, 503, 504);
    private static final int NOT_FOUND = 404;
    /** The rest of an error may quote the access key. */
    private static final Pattern ERROR = Pattern.compile("<Error>\\s*<Code>(\\w+)</Code>(?:\\s*<Message>([^<]*))?");

    private final URI address;
    private final Client client;

    S3Endpoint(Map<String, String> environment) throws StoreException {
        String url = required(ENDPOINT, environment);
        if (!url.matches("https?://([\\w.-]+|\\[[\\p{XDigit}:]+])(:\\d{1,5})?(/[\\w./-]*)?")) {
            throw new StoreException(ENDPOINT + " is no address such as https://s3.eu-west-1.amazonaws.com");
        }
        address = URI.create(url);
        String key = required("AWS_ACCESS_KEY_ID", environment);
        String secret = required("AWS_SECRET_ACCESS_KEY", environment);
        String token = environment.getOrDefault("AWS_SESSION_TOKEN", "").strip();
        client = Client.s3()
                .region(environment.getOrDefault("AWS_REGION", "us-east-1"))
                .credentials(token.isEmpty() ? Credentials.of(key, secret) : Credentials.of(key, secret, token))
                .baseUrlFactory((_, _) -> url)
                .httpClient(new TimedUploads())
                .connectTimeout(5, TimeUnit.SECONDS)
                .readTimeout(30, TimeUnit.SECONDS)
                // The library's own retries end with an answer's headers, and so miss a body that breaks off.
                .retryMaxAttempts(1)
                .build();
    }

    Request request(String bucket, String key) {
        return client.path(bucket, key);
    }

    /** Returns an answer that is a success, or to a HEAD perhaps that there is no such object. It tries again after a failure that may pass. */
    Response send(HttpMethod method, Request request, String purpose) throws IOException {
        for (int attempt = 1; ; attempt++) {
            String trouble;
            boolean mayPass = true;
            try {
                Response response = request.method(method).response();
                Optional<String> fault = faultIn(response, method);
                if (fault.isEmpty()) {
                    return response;
                }
                trouble = fault.get();
                mayPass = response.isOk()
                        || PASSING_STATUSES.contains(response.statusCode())
                        || trouble.startsWith("RequestTimeout")
                        || trouble.startsWith("ConditionalRequestConflict");
            } catch (UncheckedIOException | MaxAttemptsExceededException e) {
                trouble = String.valueOf(e.getCause()).replaceAll("java[\\w.]+\\.|UncheckedIOException: ", "");
            }
            if (!mayPass || attempt == MOST_ATTEMPTS) {
                throw new StoreException(
                        "could not " + purpose + " at " + address.getAuthority() + " (" + trouble + "); "
                                + (mayPass
                                        ? "it was tried " + attempt + " times, so try again later"
                                        : "check the bucket's name, and the AWS_ variables"),
                        trouble);
            }
            pause(FIRST_PAUSE.multipliedBy(1L << (attempt - 1)));
        }
    }

    private static Optional<String> faultIn(Response response, HttpMethod method) {
        String status = "HTTP " + response.statusCode();
        if (method == HttpMethod.HEAD) {
            return Optional.of(status).filter(_ -> !response.isOk() && response.statusCode() != NOT_FOUND);
        }
        // The completion of an upload may fail after its status has been sent.
        Matcher error = ERROR.matcher(response.isOk() && method != HttpMethod.POST ? "" : response.contentUtf8());
        if (error.find()) {
            return Optional.of(error.group(1) + ": " + Objects.requireNonNullElse(error.group(2), status));
        }
        if (!response.isOk()) {
            return Optional.of(status);
        }
        return response.firstHeader("Content-Length")
                .filter(length -> Long.parseLong(length) != response.content().length)
                .map(_ -> "the answer broke off");
    }

    private static String required(String name, Map<String, String> environment) throws StoreException {
        String value = environment.getOrDefault(name, "").strip();
        if (value.isEmpty()) {
            throw new StoreException("s3:// needs the variable " + name + "; see docs/archive.md");
        }
        return value;
    }

    private static void pause(Duration time) throws InterruptedIOException {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        }
    }
}
