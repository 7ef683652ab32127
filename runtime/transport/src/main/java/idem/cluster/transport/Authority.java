package idem.cluster.transport;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A cluster's certificate authority, whose key is in the folder that {@code idem cluster init} wrote. It keeps a copy of each
 * certificate in {@code issued/} there. Keys are on the curve P-256, whose signatures cost a small fraction of RSA's.
 */
public final class Authority {
    private static final Duration LIFETIME = Duration.ofDays(36_500);
    /** A certificate starts so far in the past, for machines whose clocks are behind. */
    private static final Duration BACKDATING = Duration.ofDays(30);

    private final Path folder;
    private final KeyMaterial own;

    private Authority(Path folder, KeyMaterial own) {
        this.folder = folder;
        this.own = own;
    }

    public static Authority in(Path folder) throws IOException {
        KeyMaterial own = ClusterConfig.load(folder).requireCredentials().read();
        if (!own.principal().equals(Principal.OWNER)) {
            throw new BadSetupException(folder + " holds " + own.principal().certificate()
                    + ", and not the cluster's own key; name the folder that `idem cluster init` wrote");
        }
        return new Authority(folder, own);
    }

    /** Writes a new authority's key and certificate, in the place of any that the folder has. */
    static Credentials create(Path folder) throws IOException {
        try {
            KeyPair keys = newKeys();
            var subject = new X500Principal("CN=Idem cluster " + Secrets.draw());
            X509v3CertificateBuilder draft = draft(subject, subject, keys, LIFETIME)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(
                            Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature | KeyUsage.keyCertSign));
            Credentials credentials = Credentials.in(folder);
            credentials.write(keys.getPrivate(), List.of(sign(draft, keys.getPrivate())));
            return credentials;
        } catch (GeneralSecurityException e) {
            throw new IOException("could not make the cluster's key: " + e.getMessage(), e);
        }
    }

    /** Replaces the authority. Whoever gets a certificate from the new one trusts none from this one. */
    public void replace() throws IOException {
        var _ = create(folder);
    }

    /** Fails if {@link #issue} would, for a reason that can be known beforehand. */
    public void checkIssuable(String name, Path target) throws IOException {
        if (own.authority().getBasicConstraints() < 0) {
            throw new BadSetupException("the key in " + folder + " is from before there were roles, and every node and"
                    + " client has it; first replace it with `idem cluster rekey`");
        }
        if (!own.isPair()) {
            throw new BadSetupException("the key in " + folder + " does not belong to the certificate there;"
                    + " restore both from a backup, or replace them with `idem cluster rekey`");
        }
        if (!Principal.NAME.matcher(name).matches() || name.equals(Principal.OWNER.name())) {
            throw new BadSetupException("'" + name + "' can't be a certificate's name; use up to 64 of A-Z, a-z, 0-9"
                    + " and ._@-, begin with a letter or a digit, and avoid '" + Principal.OWNER.name() + "'");
        }
        if (ClusterConfig.existsIn(target)
                || Files.exists(Credentials.in(target).key())) {
            throw new BadSetupException(
                    target + " holds credentials already; choose another folder, or delete this one");
        }
    }

    /** Writes a folder with which a node or a client takes part in the cluster, and returns whom it names. */
    public Principal issue(String name, Role role, Duration lifetime, Path target) throws IOException {
        return issue(name, role, List.of(), lifetime, target);
    }

    /** Does the same for a client that has {@link Principal#places}. */
    public Principal issue(String name, Role role, List<String> places, Duration lifetime, Path target)
            throws IOException {
        checkIssuable(name, target);
        try {
            KeyPair keys = newKeys();
            KeyPurposeId[] purposes = role.includes(Role.WORKER)
                    ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
                    : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
            X500Principal issuer = own.authority().getSubjectX500Principal();
            X509v3CertificateBuilder draft = draft(issuer, Principal.subjectOf(name, role), keys, lifetime)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, true, new ExtendedKeyUsage(purposes));
            if (!places.isEmpty()) {
                draft.addExtension(
                        new ASN1ObjectIdentifier(Principal.PLACES_EXTENSION),
                        false,
                        new DERUTF8String(String.join("\n", places)));
            }
            X509Certificate certificate = sign(draft, own.key());
            Principal holder = Principal.of(certificate, own.authority());
            // The copy comes first, so that no certificate exists that can't be revoked by its name.
            Credentials.write(
                    Secrets.createPrivateFolder(copies()).resolve(holder.serial() + ".pem"), List.of(certificate));
            Credentials.in(Secrets.createPrivateFolder(target))
                    .write(keys.getPrivate(), List.of(certificate, own.authority()));
            Revocations.copy(folder, target, role);
            ClusterConfig.copy(folder, target);
            return holder;
        } catch (GeneralSecurityException e) {
            throw new IOException("could not make a certificate for " + name + ": " + e.getMessage(), e);
        }
    }

    /** Lists the certificates that this authority has issued from this folder, by name and then by expiry. */
    public List<Principal> issued() throws IOException {
        List<Principal> all = new ArrayList<>();
        if (Files.exists(copies())) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(copies(), "*.pem")) {
                for (Path file : files) {
                    addIfOwn(file, all);
                }
            }
        }
        all.sort(Comparator.comparing(Principal::name).thenComparing(Principal::expiry));
        return all;
    }

    private void addIfOwn(Path file, List<Principal> all) throws IOException {
        try {
            X509Certificate certificate = Credentials.certificatesIn(file).getFirst();
            if (certificate.getIssuerX500Principal().equals(own.authority().getSubjectX500Principal())) {
                all.add(Principal.of(certificate, own.authority()));
            }
        } catch (CertificateException e) {
            throw new BadSetupException(
                    file + " is damaged; copy it again from the certificate.pem that was issued, or delete it", e);
        }
    }

    private Path copies() {
        return folder.resolve("issued");
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration lifetime) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                issuer,
                BigInteger.valueOf(Secrets.drawLong() >>> 1),
                Date.from(now.minus(BACKDATING)),
                Date.from(now.plus(lifetime)),
                subject,
                keys.getPublic());
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(draft.build(new JcaContentSignerBuilder(KeyMaterial.SIGNATURE).build(key)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e.getMessage(), e);
        }
    }
}
