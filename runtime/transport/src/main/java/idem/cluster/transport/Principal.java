package idem.cluster.transport;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.ASN1UTF8String;

/**
 * Whom a certificate names. Its subject is {@code CN=name,OU=role}.
 *
 * @param name owns the runs that it submits, so a certificate that replaces another has the same one
 * @param serial the certificate's number as 16 hex digits, by which it is revoked
 * @param places the folders in S3 that nodes read for its holder, each as {@code s3://BUCKET/PREFIX}
 */
public record Principal(String name, Role role, String serial, Instant expiry, List<String> places) {
    /** The places of one who could be a node, and so could use a node's keys. */
    public static final List<String> ALL_PLACES = List.of("*");

    /** The extension that has the places, in UTF-8 and a line each. Any UUID is an identifier under 2.25. */
    static final String PLACES_EXTENSION = "2.25.2428803795490878005878469960143146001";

    /** Holds the folder that {@code idem cluster init} wrote. It can issue any certificate, so no role could confine it. */
    public static final Principal OWNER = new Principal("owner", Role.NODE, "", Instant.MAX, ALL_PLACES);

    /** Has sent a routed frame that is {@link Frame#viaWorker}. Any node on the way could have written that. */
    public static final Principal ROUTED = new Principal("an unknown node", Role.WORKER, "", Instant.MAX, List.of());

    /** Has sent a routed frame that only servers have handled. It {@link #mayLead}, but may ask only what follows the grid. */
    public static final Principal ROUTED_BY_SERVERS =
            new Principal("an unknown server", Role.WORKER, "", Instant.MAX, List.of());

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
                certificate.getNotAfter().toInstant(),
                role == Role.NODE ? ALL_PLACES : placesIn(certificate));
    }

    private static List<String> placesIn(X509Certificate certificate) {
        byte[] extension = certificate.getExtensionValue(PLACES_EXTENSION);
        return extension == null
                ? List.of()
                : ASN1UTF8String.getInstance(
                                ASN1OctetString.getInstance(extension).getOctets())
                        .getString()
                        .lines()
                        .toList();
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
        return role == Role.NODE || equals(ROUTED_BY_SERVERS);
    }

    /** Names the certificate in a message. */
    public String certificate() {
        return equals(OWNER) ? "the owner's certificate" : "the certificate " + serial + " of " + name;
    }
}
