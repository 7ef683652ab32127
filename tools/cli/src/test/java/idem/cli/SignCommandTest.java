package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignCommandTest {
    @TempDir
    Path folder;

    private Path manifest;

    @BeforeEach
    void runAndMakeKeys() throws Exception {
        assertThat(Invocation.of("reference", "hello", "--out", folder.resolve("out"))
                        .exitCode())
                .isZero();
        manifest = folder.resolve("out.manifest");
        openssl("genpkey -algorithm ed25519 -out key");
        openssl("pkey -in key -pubout -out public");
    }

    @Test
    void verifyAndOpenSslAcceptASignatureHoweverTheKeyWasSaved() throws Exception {
        Path key = folder.resolve("key");
        Files.writeString(key, "\uFEFFour key\r\n" + Files.readString(key).replace("\n", "\r\n"));

        assertThat(sign("key").exitCode()).isZero();

        Invocation verify = verify("public");
        assertThat(verify.out()).contains("\"signed\":true", "\"identical\":true");
        assertThat(verify.exitCode()).isZero();
        openssl("pkeyutl -verify -rawin -pubin -inkey public -in out.manifest -sigfile out.manifest.sig");
    }

    @Test
    void aTrueRecordIsRefusedUnlessThatKeySignedThatText() throws Exception {
        assertRefused("is not signed");

        openssl("genpkey -algorithm ed25519 -out other");
        sign("other");
        assertRefused("is not a signature of this manifest");

        sign("key");
        Files.writeString(manifest, Files.readString(manifest).replace("jdk 25", "jdk 26"));
        assertRefused("is not a signature of this manifest");

        Files.writeString(folder.resolve("out.manifest.sig"), "cut short");
        assertRefused("is not a signature of this manifest");
    }

    @Test
    void aKeyOfTheWrongKindIsNamed() throws Exception {
        openssl("genpkey -algorithm rsa -out rsa");

        assertThat(sign("rsa").err()).contains("rsa is not an unencrypted Ed25519 private key");
        assertThat(sign("public").err()).contains("public is not an unencrypted Ed25519 private key");
        assertThat(verify("key").err()).contains("key is not an Ed25519 public key");
        assertThat(verify("absent").exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
    }

    private void assertRefused(String why) {
        Invocation verify = verify("public");
        assertThat(verify.out()).contains(why, "\"signed\":false", "\"identical\":false");
        assertThat(verify.exitCode()).isEqualTo(ExitCode.RUN_FAILED);
    }

    private Invocation sign(String key) {
        return Invocation.of("sign", "--manifest", manifest, "--key", folder.resolve(key));
    }

    private Invocation verify(String key) {
        return Invocation.of("verify", "hello", "--json", "--manifest", manifest, "--signer", folder.resolve(key));
    }

    private void openssl(String arguments) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(("openssl " + arguments).split(" "))
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
    }
}
