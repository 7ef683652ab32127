package idem.cluster.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;

/** What {@link Credentials} held when they were read. */
record KeyMaterial(PrivateKey key, List<X509Certificate> chain, Principal principal) {
    static final String SIGNATURE = "SHA256withECDSA";

    X509Certificate authority() {
        return chain.getLast();
    }

    SslContext forAccepting() throws SSLException {
        return build(SslContextBuilder.forServer(key, chain.getFirst()).clientAuth(ClientAuth.REQUIRE));
    }

    /** A certificate names no host, since any node may stand in for another. Only a node's is good for listening. */
    SslContext forDialling() throws SSLException {
        return build(
                SslContextBuilder.forClient().keyManager(key, chain.getFirst()).endpointIdentificationAlgorithm(null));
    }

    /** Says whether the key is the certificate's, which it is not while only one of the files has been replaced. */
    boolean isPair() {
        try {
            Signature signature = Signature.getInstance(SIGNATURE);
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(chain.getFirst().getPublicKey());
            return signature.verify(signed);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    private SslContext build(SslContextBuilder builder) throws SSLException {
        return builder.trustManager(authority())
                .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                .protocols("TLSv1.3")
                .build();
    }
}
