package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A command replaces only what a command has written. */
@Timeout(240)
class UsersFilesTest extends OnOneNode {
    private static final String OWN = "the user's own";

    @Test
    void aFileThatComesIntoTheManifestsPlaceDuringTheRunStays() throws Exception {
        node.idem(0, "submit", "rally", "--set=rounds=1000000000", "--detach");
        Path out = folder.resolve("out");
        var waiting =
                CompletableFuture.supplyAsync(() -> node.idem(1, "wait", "--out", out), Thread.ofPlatform()::start);
        while (Files.notExists(out)) {
            Thread.sleep(20);
        }
        Path own = own("out.manifest");

        node.idem(0, "cancel");

        assertThat(waiting.get().err()).contains("exists and is not a manifest");
        assertThat(own).hasContent(OWN);
    }

    @Test
    void aTraceReplacesOnlyATrace() throws IOException {
        node.idem(0, "submit", "hello");
        node.idem(0, "trace", "--out", folder.resolve("trace.json"));
        node.idem(0, "trace", "--out", folder.resolve("trace.json"));

        Path own = own("notes.json");
        node.idem(2, "trace", "--out", own);

        assertThat(own).hasContent(OWN);
    }

    @Test
    void aSignatureReplacesOnlyASignature() throws Exception {
        node.idem(0, "submit", "hello", "--out", folder.resolve("out"));
        byte[] secret = KeyPairGenerator.getInstance("Ed25519")
                .generateKeyPair()
                .getPrivate()
                .getEncoded();
        Path key = Files.writeString(
                folder.resolve("key.pem"),
                "-----BEGIN PRIVATE KEY-----\n" + Base64.getEncoder().encodeToString(secret)
                        + "\n-----END PRIVATE KEY-----\n");
        Path own = own("out.manifest.sig");

        assertThat(Invocation.of("sign", "--manifest", folder.resolve("out.manifest"), "--key", key)
                        .err())
                .contains("is no such signature");
        assertThat(own).hasContent(OWN);

        Object[] sign = {"sign", "--manifest", folder.resolve("out.manifest"), "--key", key};
        Files.write(own, new byte[64]);
        assertThat(Invocation.of(sign).err()).contains("another key's signature");
        assertThat(own).hasBinaryContent(new byte[64]);

        Files.setLastModifiedTime(own, FileTime.fromMillis(0));
        assertThat(Invocation.of(sign).exitCode())
                .as("over an earlier manifest's")
                .isZero();
        assertThat(Invocation.of(sign).exitCode()).as("over its own").isZero();
    }

    @Test
    void aGeneratedInputReplacesNoOther() throws IOException {
        Path own = own("settings.csv");

        assertThat(Invocation.of("generate", "small", 1, folder).exitCode()).isEqualTo(2);
        assertThat(own).hasContent(OWN);
        assertThat(folder.resolve("policies.csv")).doesNotExist();
    }

    private Path own(String name) throws IOException {
        return Files.writeString(folder.resolve(name), OWN);
    }
}
