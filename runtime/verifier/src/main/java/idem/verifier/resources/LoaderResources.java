package idem.verifier.resources;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The resources of a program that a test has on its class path. A loader can't list its jars, so only those in folders are listed. */
public record LoaderResources(ClassLoader loader) implements Resources {
    @Override
    public byte @Nullable [] read(String path, int mostBytes) throws IOException {
        try (InputStream in = loader.getResourceAsStream(path)) {
            return in == null ? null : in.readNBytes(mostBytes);
        }
    }

    @Override
    public Stream<String> paths() {
        return loader.resources("")
                .filter(root -> root.getProtocol().equals("file"))
                .map(URL::toString)
                .flatMap(root -> Resources.pathsIn(Path.of(URI.create(root))));
    }

    @Override
    public boolean areAllListed() {
        return false;
    }
}
