package idem.cli;

import idem.cli.manifest.Manifest;
import idem.cli.manifest.ManifestText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A manifest that has been read once, so that a signature is of the very text that was parsed. */
record LoadedManifest(Path path, String text, Manifest manifest) {
    static LoadedManifest read(Path file) {
        try {
            String text = Files.readString(file);
            return new LoadedManifest(file, text, ManifestText.parse(file.toString(), text));
        } catch (IOException e) {
            throw CommandException.badUsage("can't read the manifest " + file + " ("
                    + FileTrouble.reason(e)
                    + "); name it with --manifest, or fetch a cluster's with `idem results --manifest FILE`");
        }
    }

    Path signature() {
        return Path.of(path + ".sig");
    }
}
