package idem.cli.manifest;

import idem.cli.command.CommandException;
import idem.cli.command.FileTrouble;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A manifest that has been read once, so that a signature is of the very text that was parsed. */
public record LoadedManifest(Path path, String text, Manifest manifest) {
    public static LoadedManifest read(Path file) {
        try {
            String text = Files.readString(file);
            return new LoadedManifest(file, text, ManifestText.parse(file.toString(), text));
        } catch (IOException e) {
            throw CommandException.badUsage("can't read the manifest " + file + " ("
                    + FileTrouble.reason(e)
                    + "); name it with --manifest, or fetch a cluster's with `idem results --manifest FILE`");
        }
    }

    public Path signature() {
        return Path.of(path + ".sig");
    }
}
