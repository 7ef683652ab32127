package idem.cli.archive;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import idem.cluster.transport.Address;
import idem.cluster.transport.FreePorts;
import idem.s3.Bucket;
import idem.s3.BucketException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** A real S3 server on loopback, with a bucket called {@code runs}. Tests that need it are skipped without it, except in CI. */
public record Minio(Process process, Address address) implements AutoCloseable {
    public static final String KEY = "test-access-key";
    public static final String SECRET = "test-secret-key";

    public static Minio start(Path folder) throws IOException {
        boolean installed =
                Stream.of(System.getenv("PATH").split(":")).anyMatch(bin -> Files.isExecutable(Path.of(bin, "minio")));
        assumeTrue(installed || System.getenv("CI") != null, "minio is not installed");
        Address address = FreePorts.onLoopback(1).getFirst();
        // It takes each folder of a new disk for a bucket.
        Files.createDirectories(folder.resolve("minio/runs"));
        var command = new ProcessBuilder(
                        "minio",
                        "server",
                        "--quiet",
                        "--address",
                        address.toString(),
                        "--certs-dir",
                        folder.resolve("certs").toString(),
                        folder.resolve("minio").toString())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("minio.log").toFile());
        command.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        KEY,
                        "MINIO_ROOT_PASSWORD",
                        SECRET,
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off"));
        var server = new Minio(command.start(), address);
        for (int attempt = 1; ; attempt++) {
            try {
                var _ = new Bucket("runs", server.environment()).list("");
                return server;
            } catch (BucketException notUpYet) {
                if (attempt == 10) {
                    server.close();
                    throw notUpYet;
                }
            }
        }
    }

    public Map<String, String> environment() {
        return new HashMap<>(Map.of(
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "AWS_ENDPOINT_URL",
                "http://" + address,
                "AWS_ACCESS_KEY_ID",
                KEY,
                "AWS_SECRET_ACCESS_KEY",
                SECRET));
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
