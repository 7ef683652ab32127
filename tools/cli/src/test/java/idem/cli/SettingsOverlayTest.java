package idem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cli.program.SettingsOverlay;
import idem.verifier.MemoryInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsOverlayTest {
    @TempDir
    Path folder;

    /** Released manifests have the hash of just these bytes. */
    @Test
    void withoutAFileItMakesThePlainestOne() {
        assertThat(merged(Map.of(), "seed", "7")).isEqualTo("key,value\nseed,7\n");
    }

    @Test
    void otherRowsAndColumnsStayAndSoDoesTheSeparator() {
        String saved = "\uFEFFQ3, final\r\nKey;Value;Why\r\nrate;1,5;\"a; b\"\r\nseed ;1;luck\r\n";

        assertThat(merged(Map.of("Settings.CSV", saved), "seed", "7"))
                .isEqualTo("key;value;Why\nrate;1,5;\"a; b\"\nseed ;7;luck\n");
        assertThat(merged(Map.of("settings.csv", "key,value\na,1\n"), "b", "x,\"y"))
                .isEqualTo("key,value\na,1\nb,\"x,\"\"y\"\n");
    }

    /** An archive holds the merged file, and verify applies the settings to it again. */
    @Test
    void mergingTwiceChangesNothing() {
        for (String own : new String[] {"key,value\n", "key,value\nseed,1\n", "key,value\n\"\",\n"}) {
            String once = merged(Map.of("settings.csv", own), " seed", "7");
            assertThat(once).containsOnlyOnce("seed").contains("seed,7");
            assertThat(merged(Map.of("settings.csv", once), " seed", "7")).isEqualTo(once);
        }
    }

    @Test
    void aKeyThatTheFileSpellsOtherwiseIsRefused() {
        assertThatThrownBy(() -> merged(Map.of("settings.csv", "key,value\nrandom_seed,1\n"), "Random-Seed", "7"))
                .hasMessageContainingAll("settings.csv:2:", "random_seed", "Random-Seed");
        assertThat(merged(Map.of("settings.csv", "key,value\nn,1\nN,2\n"), "N", "7"))
                .isEqualTo("key,value\nn,1\nN,7\n");
    }

    @Test
    void twoKeysForOneRowAreRefused() {
        assertThatThrownBy(() -> new SettingsOverlay(MemoryInput.EMPTY, Map.of("seed", "1", " seed", "2")))
                .hasMessageContaining("--set names seed twice");
    }

    @Test
    void aTitleDoesNotChooseTheSeparator() {
        assertThat(merged(Map.of("settings.csv", "Each key, and its value\nkey;value\nlimit;250.000\n"), "seed", "7"))
                .isEqualTo("key;value\nlimit;250.000\nseed;7\n");
    }

    @Test
    void settingsBesideAnInputAreInTheManifestFromWhichVerifyTakesThem() throws IOException {
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.writeString(input.resolve("settings.csv"), "key,value\nrounds,5\nwork,3\n");
        Path out = folder.resolve("out");
        Path manifest = folder.resolve("out.manifest");

        Invocation both = Invocation.of("reference", "rally", "--input", input, "--set", "rounds=9", "--out", out);
        Invocation alone = Invocation.of(
                "reference", "rally", "--set", "rounds=9", "--set", "work=3", "--out", folder.resolve("alone"));

        assertThat(both.out().lines().toList().getLast())
                .startsWith("receipt")
                .isIn(alone.out().lines().toList());
        assertThat(Files.readAllLines(manifest)).contains("set rounds=9");
        assertThat(Invocation.of("verify", "rally", "--input", input, "--out", out)
                        .out())
                .startsWith("identical");

        Files.writeString(manifest, Files.readString(manifest).replace("set rounds=9", "set rounds=8"));
        assertThat(Invocation.of("verify", "rally", "--input", input, "--out", out)
                        .exitCode())
                .isEqualTo(1);
        assertThat(Invocation.of("verify", "rally", "--input", input, "--set", "rounds=9", "--out", out)
                        .out())
                .contains("the run had the settings rounds=8", "different");
    }

    private static String merged(Map<String, String> files, String key, String value) {
        var overlay = new SettingsOverlay(MemoryInput.ofText(files), Map.of(key, value));
        assertThat(overlay.files()).containsExactly("settings.csv");
        return new String(overlay.bytes("settings.csv"), UTF_8);
    }
}
