package idem.s3;

import idem.s3.BucketException.Kind;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.StandardRetryStrategy;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Sends requests to the server that the environment names, with the keys that it gives. The SDK is handed every setting that it would
 * otherwise seek in a profile or at a metadata address.
 */
final class Endpoint {
    private static final String ENDPOINT = "AWS_ENDPOINT_URL";
    private static final String NO_FILE = "/dev/null";
    private static final int MOST_ATTEMPTS = 6;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(200);

    /** The completion of an upload may fail after its status of 200 has been sent. */
    private static final Set<Integer> PASSING_STATUSES = Set.of(200, 408, 429, 500, 502, 503, 504);

    private static final Set<String> PASSING_CODES =
            Set.of("RequestTimeout", "PriorRequestNotComplete", "ConditionalRequestConflict");

    /** A process that is started with new keys gets further, so a run may wait for that. */
    private static final Set<String> EXPIRED_KEYS = Set.of("ExpiredToken", "TokenRefreshRequired");

    private final URI address;
    private final AwsCredentials keys;
    private final S3Client client;

    Endpoint(Map<String, String> environment) throws BucketException {
        address = addressIn(environment);
        keys = keysIn(environment);
        String region = environment.getOrDefault("AWS_REGION", "").strip();
        // The SDK parses the user's profiles even when it is given others, and fails on a line that it dislikes.
        System.setProperty(ProfileFileSystemSetting.AWS_CONFIG_FILE.property(), NO_FILE);
        System.setProperty(ProfileFileSystemSetting.AWS_SHARED_CREDENTIALS_FILE.property(), NO_FILE);
        client = S3Client.builder()
                .endpointOverride(address)
                .forcePathStyle(true)
                .region(region.isEmpty() ? Region.US_EAST_1 : Region.of(region))
                .credentialsProvider(StaticCredentialsProvider.create(keys))
                .defaultsMode(DefaultsMode.STANDARD)
                .fipsEnabled(false)
                .dualstackEnabled(false)
                // Bucket sends its own checksums, as headers. The SDK's would come in trailers, or be compared with
                // ETags.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
                .httpClient(new Connections())
                .overrideConfiguration(sdk -> sdk.retryStrategy(retries()).addExecutionInterceptor(new WholeAnswers()))
                .build();
    }

    /** Tries a request again after a failure that may pass. The {@code purpose} follows the words "could not". */
    <T> T send(String purpose, Function<S3Client, T> request) throws IOException {
        var answer = new FutureTask<>(() -> request.apply(client));
        Thread.startVirtualThread(answer);
        try {
            return Requests.await(answer);
        } catch (SdkException e) {
            throw new BucketException(
                    "could not " + purpose + " at " + address.getAuthority() + " (" + withoutKeys(troubleIn(e)) + "); "
                            + adviceOn(e),
                    kindOf(e),
                    mayPass(e));
        }
    }

    private String adviceOn(SdkException failure) {
        if (failure instanceof AwsServiceException answer && findsKeysExpired(answer)) {
            return "the temporary keys have expired, so start the process that asked again with new ones";
        }
        return mayPass(failure) && Objects.equals(failure.numAttempts(), MOST_ATTEMPTS)
                ? "it was tried " + MOST_ATTEMPTS + " times, so try again later"
                : "check the bucket's name, and the AWS_ variables";
    }

    /** The SDK's circuit breaker would give a command with many requests fewer tries for each. */
    private RetryStrategy retries() {
        return StandardRetryStrategy.builder()
                .maxAttempts(MOST_ATTEMPTS)
                .backoffStrategy(BackoffStrategy.exponentialDelayWithoutJitter(FIRST_PAUSE, Duration.ofMinutes(1)))
                .circuitBreakerEnabled(false)
                .useClientDefaults(false)
                .retryOnException(this::mayPass)
                .build();
    }

    /** After a refusal for this machine's clock, the SDK signs with the server's time. */
    private boolean mayPass(Throwable failure) {
        return !(failure instanceof AwsServiceException answer)
                || answer.isRetryableException()
                || answer.isThrottlingException()
                || answer.isClockSkewException()
                || findsKeysExpired(answer)
                || PASSING_STATUSES.contains(answer.statusCode())
                || PASSING_CODES.contains(codeOf(answer));
    }

    /** MinIO forgets a temporary key once it has expired. */
    private boolean findsKeysExpired(AwsServiceException answer) {
        return EXPIRED_KEYS.contains(codeOf(answer))
                || (keys instanceof AwsSessionCredentials && codeOf(answer).equals("InvalidAccessKeyId"));
    }

    private static Kind kindOf(SdkException failure) {
        if (failure instanceof AwsServiceException answer) {
            return switch (codeOf(answer)) {
                case "PreconditionFailed" -> Kind.TAKEN;
                case "NoSuchUpload" -> Kind.IN_DOUBT;
                default -> Kind.OTHER;
            };
        }
        return rootOf(failure) instanceof SocketTimeoutException ? Kind.OTHER : Kind.IN_DOUBT;
    }

    /** Some servers quote the request's keys in their message. */
    private String withoutKeys(String trouble) {
        String text = keys instanceof AwsSessionCredentials session
                ? trouble.replace(session.sessionToken(), "$AWS_SESSION_TOKEN")
                : trouble;
        // A short key may also be a part of a word.
        return text.replaceAll("(?<!\\w)" + Pattern.quote(keys.accessKeyId()) + "(?!\\w)", "\\$AWS_ACCESS_KEY_ID");
    }

    /** The rest of a server's error may quote the access key. */
    private static String troubleIn(SdkException failure) {
        if (failure instanceof AwsServiceException answer) {
            String status = "HTTP " + answer.statusCode();
            return codeOf(answer).isEmpty()
                    ? status
                    : codeOf(answer) + ": "
                            + Objects.requireNonNullElse(
                                    answer.awsErrorDetails().errorMessage(), status);
        }
        Throwable root = rootOf(failure);
        return root instanceof SdkException own
                ? own.rawMessage()
                : root.getClass().getSimpleName() + ": "
                        + String.valueOf(root.getMessage()).replaceAll("\\s+", " ");
    }

    private static String codeOf(AwsServiceException answer) {
        return answer.awsErrorDetails() == null
                ? ""
                : Objects.requireNonNullElse(answer.awsErrorDetails().errorCode(), "");
    }

    private static Throwable rootOf(Throwable failure) {
        return failure.getCause() == null ? failure : rootOf(failure.getCause());
    }

    private static URI addressIn(Map<String, String> environment) throws BucketException {
        String url = required(ENDPOINT, environment);
        try {
            if (url.matches("https?://([\\w.-]+|\\[[\\p{XDigit}:]+])(:\\d{1,5})?(/[\\w./-]*)?")) {
                return new URI(url).parseServerAuthority();
            }
        } catch (URISyntaxException e) {
            throw new BucketException(ENDPOINT + " is no address (" + e.getReason() + "); name the server otherwise");
        }
        throw new BucketException(ENDPOINT + " is no address such as https://s3.eu-west-1.amazonaws.com");
    }

    private static AwsCredentials keysIn(Map<String, String> environment) throws BucketException {
        String key = required("AWS_ACCESS_KEY_ID", environment);
        String secret = required("AWS_SECRET_ACCESS_KEY", environment);
        String token = environment.getOrDefault("AWS_SESSION_TOKEN", "").strip();
        // The JDK would refuse the header, and quote it.
        if ((key + token).lines().count() > 1) {
            throw new BucketException("AWS_ACCESS_KEY_ID or AWS_SESSION_TOKEN has several lines; join them");
        }
        return token.isEmpty()
                ? AwsBasicCredentials.create(key, secret)
                : AwsSessionCredentials.create(key, secret, token);
    }

    private static String required(String name, Map<String, String> environment) throws BucketException {
        String value = environment.getOrDefault(name, "").strip();
        if (value.isEmpty()) {
            throw new BucketException("s3:// needs the variable " + name + "; see docs/archive.md");
        }
        return value;
    }
}
