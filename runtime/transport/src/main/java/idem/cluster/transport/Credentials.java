package idem.cluster.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/**
 * A cluster's key and its self-signed certificate. Both ends of a connection show this certificate and trust no other.
 *
 * <p>Nodes and clients share one key, so a handshake has no chain to verify. The key is on the curve P-256, whose
 * signatures cost a small fraction of RSA's.
 */
public record Credentials(Path key, Path certificate) {
    private static final String ALIAS = "idem";

    static Credentials create(Path folder) throws IOException {
        Credentials credentials = in(folder);
        Path scratch = Files.createTempDirectory(folder, "keytool");
        Path store = scratch.resolve("store.p12");
        String password = Secrets.draw();
        try {
            generate(store, password);
            KeyStore keys = KeyStore.getInstance(store.toFile(), password.toCharArray());
            Secrets.write(
                    credentials.key,
                    pem(
                            "PRIVATE KEY",
                            keys.getKey(ALIAS, password.toCharArray()).getEncoded()));
            Secrets.write(
                    credentials.certificate,
                    pem("CERTIFICATE", keys.getCertificate(ALIAS).getEncoded()));
            return credentials;
        } catch (GeneralSecurityException e) {
            throw new IOException("could not read the key that keytool made: " + e.getMessage(), e);
        } finally {
            Files.deleteIfExists(store);
            Files.delete(scratch);
        }
    }

    static Credentials load(Path folder) throws IOException {
        Credentials credentials = in(folder);
        for (Path file : List.of(credentials.key, credentials.certificate)) {
            if (!Files.isReadable(file)) {
                throw new BadSetupException(
                        file + " can't be read; copy the whole folder that `idem cluster init` wrote");
            }
        }
        return credentials;
    }

    SslContext forAccepting() throws IOException {
        return build(() ->
                SslContextBuilder.forServer(certificate.toFile(), key.toFile()).clientAuth(ClientAuth.REQUIRE));
    }

    SslContext forDialling() throws IOException {
        // The certificate names the cluster and not a host, so there is no host name to check.
        return build(() -> SslContextBuilder.forClient()
                .keyManager(certificate.toFile(), key.toFile())
                .endpointIdentificationAlgorithm(null));
    }

    private SslContext build(Supplier<SslContextBuilder> builder) throws IOException {
        try {
            return builder.get()
                    .trustManager(certificate.toFile())
                    .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                    .protocols("TLSv1.3")
                    .build();
        } catch (IllegalArgumentException | SSLException e) {
            throw new BadSetupException(
                    key + " or " + certificate + " is damaged; copy both again from another machine", e);
        }
    }

    private static Credentials in(Path folder) {
        return new Credentials(folder.resolve("key.pem"), folder.resolve("certificate.pem"));
    }

    /** The JDK has no public API that signs a certificate, but it ships a tool that does. */
    private static void generate(Path store, String password) throws IOException {
        Path keytool = Path.of(System.getProperty("java.home"), "bin", "keytool");
        List<String> command = new ArrayList<>(List.of(keytool.toString(), "-genkeypair", "-alias", ALIAS));
        command.addAll(List.of("-keyalg", "EC", "-groupname", "secp256r1", "-dname", "CN=Idem cluster"));
        // It starts in the past, for machines whose clocks are behind.
        command.addAll(List.of("-startdate", "-30d", "-validity", "36500"));
        command.addAll(List.of("-keystore", store.toString(), "-storepass:env", "IDEM_STORE_PASSWORD"));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("IDEM_STORE_PASSWORD", password);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(keytool + " could not make a key: " + output.strip());
        }
    }

    private static String pem(String kind, byte[] der) {
        String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + kind + "-----\n" + text + "\n-----END " + kind + "-----\n";
    }
}
