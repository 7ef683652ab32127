package idem.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.InvalidInputException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderInputTest {
    @TempDir
    Path folder;

    @Test
    void linksToFilesAndFoldersAreFollowed() throws IOException {
        Path share = Files.createDirectory(folder.resolve("share"));
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.createSymbolicLink(input.resolve("a+b %41.csv"), Files.writeString(share.resolve("south.csv"), "60"));
        Files.createSymbolicLink(input.resolve("more"), share);
        FolderInput files = new FolderInput(input);
        assertThat(files.files()).containsExactly("a+b %41.csv", "more/south.csv");
        assertThat(files.bytes("a+b %41.csv")).asString().isEqualTo("60");
    }

    @ParameterizedTest
    @ValueSource(strings = {"away/south.csv", "south.csv", "/dev/null"})
    void anEntryThatLeadsToNoFileIsRefusedByName(String target) throws IOException {
        Files.writeString(folder.resolve("north.csv"), "40");
        Files.createSymbolicLink(folder.resolve("south.csv"), Path.of(target));
        assertThatThrownBy(() -> new FolderInput(folder))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("south.csv: is a link that leads to no file");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aNameIsItsBytesAsUtf8OrIsRefused() throws IOException {
        Files.writeString(Path.of(URI.create(folder.toUri() + "z%C3%BCrich.csv")), "40");
        assertThat(new FolderInput(folder).bytes("z\u00fcrich.csv")).asString().isEqualTo("40");
        Files.writeString(Path.of(URI.create(folder.toUri() + "z%FCrich.csv")), "60");
        assertThatThrownBy(() -> new FolderInput(folder))
                .hasMessageStartingWith("z%FCrich.csv: has a name that is not UTF-8");
    }
}
