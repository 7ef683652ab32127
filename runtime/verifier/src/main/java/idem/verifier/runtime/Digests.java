package idem.verifier.runtime;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.NoSuchProviderException;

/** Message digests that no setting of the host's chooses, and that a snapshot can hold. */
public final class Digests {
    private Digests() {}

    /** A digest keeps its provider only to name it, and a snapshot would copy all of that provider's tables. */
    public static MessageDigest getInstance(String algorithm) throws NoSuchAlgorithmException {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance(algorithm, "SUN");
        } catch (NoSuchAlgorithmException e) {
            MachineFailures.rethrowAnyIn(e);
            throw new NoSuchAlgorithmException(algorithm + " MessageDigest not available");
        } catch (NoSuchProviderException e) {
            throw new InternalError("this JDK's own provider of digests has been removed", e);
        }
        RawFields.putReference(digest, Layout.of(digest.getClass()).offsetOf("provider"), null);
        return digest;
    }
}
