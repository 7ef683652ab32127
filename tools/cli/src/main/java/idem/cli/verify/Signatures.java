package idem.cli.verify;

import idem.cli.command.CommandException;
import idem.cli.command.FileTrouble;
import idem.cli.manifest.LoadedManifest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Signs manifests with Ed25519. A signature is a file of its own, and keys are in PEM, so OpenSSL can make and check both. */
final class Signatures {
    private static final String ALGORITHM = "Ed25519";

    private Signatures() {}

    static byte[] sign(LoadedManifest manifest, Path privateKey) {
        try {
            Signature signature = Signature.getInstance(ALGORITHM);
            signature.initSign(KeyFactory.getInstance(ALGORITHM)
                    .generatePrivate(new PKCS8EncodedKeySpec(decode(privateKey, "PRIVATE"))));
            signature.update(manifest.text().getBytes(StandardCharsets.UTF_8));
            return signature.sign();
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw CommandException.badUsage(
                    privateKey
                            + " is not an unencrypted Ed25519 private key in PEM; make one with `openssl genpkey -algorithm ed25519`");
        }
    }

    /** Returns why a manifest can't be taken for signed with that key, if it can't. */
    static Optional<String> findFault(LoadedManifest manifest, Path publicKey) {
        Path file = manifest.signature();
        Optional<String> mismatch = Optional.of(file + " is not a signature of this manifest by the key " + publicKey);
        try {
            Signature signature = Signature.getInstance(ALGORITHM);
            signature.initVerify(KeyFactory.getInstance(ALGORITHM)
                    .generatePublic(new X509EncodedKeySpec(decode(publicKey, "PUBLIC"))));
            signature.update(manifest.text().getBytes(StandardCharsets.UTF_8));
            return signature.verify(Files.readAllBytes(file)) ? Optional.empty() : mismatch;
        } catch (NoSuchFileException e) {
            return Optional.of("the manifest is not signed: there is no " + file);
        } catch (IOException e) {
            throw unreadable(file, e);
        } catch (SignatureException malformed) {
            return mismatch;
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw CommandException.badUsage(publicKey
                    + " is not an Ed25519 public key in PEM; the signer gets it with `openssl pkey -in KEY -pubout`");
        }
    }

    /** Returns no bytes if the file has no key of that kind. */
    private static byte[] decode(Path key, String kind) {
        try {
            Matcher block = Pattern.compile("-----BEGIN " + kind + " KEY-----([^-]*)-----END")
                    .matcher(Files.readString(key, StandardCharsets.ISO_8859_1));
            return Base64.getMimeDecoder().decode(block.find() ? block.group(1) : "");
        } catch (IOException e) {
            throw unreadable(key, e);
        }
    }

    private static CommandException unreadable(Path file, IOException cause) {
        return CommandException.badUsage("can't read " + file + " (" + FileTrouble.reason(cause) + ")");
    }
}
