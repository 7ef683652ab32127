package idem.cluster.transport;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/** Signs with a process's own key, and checks what others have signed against the cluster's authority. */
public final class Signatures {
    /** Keeps a signature from serving in a handshake, or for a certificate. */
    private static final byte[] PURPOSE = "Idem: holds and cancels\n".getBytes(StandardCharsets.US_ASCII);

    private final KeyMaterial own;

    Signatures(KeyMaterial own) {
        this.own = own;
    }

    public Signed sign(byte[] content) {
        try {
            Signature signature = Signature.getInstance(KeyMaterial.SIGNATURE);
            signature.initSign(own.key());
            signature.update(PURPOSE);
            signature.update(content);
            return new Signed(content, own.chain().getFirst().getEncoded(), signature.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(
                    "could not sign with " + own.principal().certificate(), e);
        }
    }

    /** Says whether one that {@link Principal#mayLead} has signed. Its certificate may since have expired or been replaced. */
    public boolean isByServer(Signed signed) {
        try {
            X509Certificate signer = signerOf(signed);
            if (!signer.equals(own.authority())) {
                signer.verify(own.authority().getPublicKey());
            }
            Signature signature = Signature.getInstance(KeyMaterial.SIGNATURE);
            signature.initVerify(signer.getPublicKey());
            signature.update(PURPOSE);
            signature.update(signed.content());
            return Principal.of(signer, own.authority()).mayLead() && signature.verify(signed.signature());
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    /** Takes only what {@link #isByServer}. The owner's serial is empty. */
    public String serialOfSigner(Signed signed) {
        try {
            return Principal.of(signerOf(signed), own.authority()).serial();
        } catch (CertificateException e) {
            throw new IllegalArgumentException("no server has signed it", e);
        }
    }

    private static X509Certificate signerOf(Signed signed) throws CertificateException {
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(signed.certificate()));
    }
}
