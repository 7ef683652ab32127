package idem.cluster.transport;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/**
 * Whom a certificate names. Its subject is {@code CN=name,OU=role}.
 *
 * @param name owns the runs that it submits, so a certificate that replaces another has the same one
 * @param serial the certificate's number as 16 hex digits, by which it is revoked
 */
public record Principal(String name, Role role, String serial, Instant expiry) {
    /** Holds the folder that {@code idem cluster init} wrote. It can issue any certificate, so no role could confine it. */
    public static final Principal OWNER = new Principal("owner", Role.NODE, "", Instant.MAX);

    /** Has sent a routed frame. Any node on the way could have written that, so it counts for no more than a worker's. */
    public static final Principal ROUTED = new Principal("an unknown node", Role.WORKER, "", Instant.MAX);

    public static final Pattern SERIAL = Pattern.compile("[0-9a-f]{16}");

    static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");

    private static final Pattern SUBJECT = Pattern.compile("CN=(" + NAME + "),OU=([a-z]+)");

    /** Reads a certificate that is known to be the authority's own, or signed by it. */
    static Principal of(X509Certificate certificate, X509Certificate authority) throws CertificateException {
        if (certificate.equals(authority)) {
            return OWNER;
        }
        Matcher subject = SUBJECT.matcher(certificate.getSubjectX500Principal().getName());
        Role role = subject.matches() ? Role.named(subject.group(2)).orElse(null) : null;
        if (role == null) {
            throw new CertificateException("the certificate has no name and role");
        }
        return new Principal(
                subject.group(1),
                role,
                HexFormat.of().toHexDigits(certificate.getSerialNumber().longValue()),
                certificate.getNotAfter().toInstant());
    }

    static X500Principal subjectOf(String name, Role role) {
        return new X500Principal("CN=" + name + ",OU=" + role.word());
    }

    /** Says whether its holder may be a node of any kind. */
    public boolean isNode() {
        return role.includes(Role.WORKER);
    }

    /** Says whether its holder may be a node that votes, and so is believed about the ledger, recoveries and revocations. */
    public boolean mayLead() {
        return role == Role.NODE;
    }

    /** Names the certificate in a message. */
    public String certificate() {
        return equals(OWNER) ? "the owner's certificate" : "the certificate " + serial + " of " + name;
    }
}
