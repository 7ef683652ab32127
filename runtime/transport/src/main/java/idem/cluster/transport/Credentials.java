package idem.cluster.transport;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/**
 * The two PEM files with which a process proves who it is.
 *
 * @param certificate holds its own, and then the authority's, which is the only one that it trusts. For the {@link Principal#OWNER}
 *     these are one.
 */
public record Credentials(Path key, Path certificate) {
    static Credentials in(Path folder) {
        return new Credentials(folder.resolve("key.pem"), folder.resolve("certificate.pem"));
    }

    static Credentials load(Path folder) throws IOException {
        Credentials credentials = in(folder);
        for (Path file : List.of(credentials.key, credentials.certificate)) {
            if (!Files.isReadable(file)) {
                throw new BadSetupException(
                        file + " can't be read; copy the whole folder that `idem cluster init` or `issue` wrote");
            }
        }
        return credentials;
    }

    /** Netty could read the files itself, but would load all of Bouncy Castle for that. */
    KeyMaterial read() throws IOException {
        try {
            List<X509Certificate> chain = certificatesIn(certificate);
            String base64 = Files.readString(key, StandardCharsets.ISO_8859_1).replaceAll("-----[A-Z ]+-----", "");
            PrivateKey own = KeyFactory.getInstance("EC")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
            return new KeyMaterial(own, chain, Principal.of(chain.getFirst(), chain.getLast()));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new BadSetupException(
                    key + " or " + certificate + " is damaged; copy both again, or have new ones issued", e);
        }
    }

    void write(PrivateKey own, List<X509Certificate> chain) throws IOException, CertificateException {
        Secrets.write(key, pem("PRIVATE KEY", own.getEncoded()));
        write(certificate, chain);
    }

    static void write(Path file, List<X509Certificate> certificates) throws IOException, CertificateException {
        var text = new StringBuilder();
        for (X509Certificate one : certificates) {
            text.append(pem("CERTIFICATE", one.getEncoded()));
        }
        Secrets.write(file, text.toString());
    }

    /** Returns one or more. */
    static List<X509Certificate> certificatesIn(Path file) throws IOException, CertificateException {
        List<X509Certificate> all =
                CertificateFactory.getInstance("X.509")
                        .generateCertificates(new ByteArrayInputStream(Files.readAllBytes(file)))
                        .stream()
                        .map(X509Certificate.class::cast)
                        .toList();
        if (all.isEmpty()) {
            throw new CertificateException(file + " has no certificate");
        }
        return all;
    }

    private static String pem(String kind, byte[] der) {
        String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + kind + "-----\n" + text + "\n-----END " + kind + "-----\n";
    }
}
