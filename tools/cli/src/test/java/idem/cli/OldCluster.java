package idem.cli;

import idem.cluster.node.Node;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Sha256;
import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * A local cluster that an earlier build left, as {@code scripts/freeze-old-cluster} made it, and what that build showed of its runs.
 * Formats 0 to 12 are from commits 1aa4a72, 05ca3aed, 42b8b8a4, b6d3a6d5, 47c79f92, b606e34e, 0fc815ae, 0922da71, 12a9e77c, 1bf49626, 505b6631, ea37ee08 and 34a3c641.
 */
record OldCluster(Path folder, Path shown) {
    private static final int SEGMENT_HEADER_BYTES = 8;

    static OldCluster unpack(int format, Path into) throws IOException {
        try (var zip = new ZipInputStream(OldCluster.class.getResourceAsStream("format-" + format + ".zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = into.resolve(entry.getName());
                Files.createDirectories(entry.isDirectory() ? file : file.getParent());
                if (!entry.isDirectory()) {
                    Files.copy(zip, file);
                }
            }
        }
        // Every copy has the same id, and would pass for a restore of the last.
        Folders.delete(Backups.stateOf(into.resolve("cluster")));
        return new OldCluster(into.resolve("cluster"), into.resolve("shown"));
    }

    Path data(int node) {
        return folder.resolve("node-" + node + "/data");
    }

    /** Opens and closes a node's folder, as a node that starts does. */
    void open(int node) throws IOException {
        ClusterConfig config = ClusterConfig.load(folder);
        Node.format(config, config.founders().get(node), data(node));
    }

    /** Finds the files of a node's replica whose names match. */
    List<Path> replicaFiles(int node, String names) throws IOException {
        return filesIn(data(node).resolve("control")).stream()
                .filter(file -> file.getFileName().toString().matches(names))
                .toList();
    }

    /** Gives the nodes ports that are free now, in every file that names them. All such ports take as many bytes. */
    OldCluster onFreePorts() throws IOException {
        List<Address> before = ClusterConfig.load(folder).founders();
        List<Address> after = FreePorts.onLoopback(before.size());
        Map<String, String> changes = new HashMap<>();
        for (int node = 0; node < before.size(); node++) {
            for (String separator : List.of(":", "_")) {
                changes.put(
                        "127.0.0.1" + separator + before.get(node).port(),
                        "127.0.0.1" + separator + after.get(node).port());
            }
            changes.put(encoded(before.get(node)), encoded(after.get(node)));
        }
        Pattern any =
                Pattern.compile(changes.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|")));
        for (Path file : filesIn(folder.getParent())) {
            String old = Files.readString(file, StandardCharsets.ISO_8859_1);
            String text = replace(old, any, changes);
            if (!text.equals(old)) {
                Files.write(file, withChecksums(file, text.getBytes(StandardCharsets.ISO_8859_1)));
            }
            Files.move(file, file.resolveSibling(replace(file.getFileName().toString(), any, changes)));
        }
        // An earlier test may have run this very cluster on one of those ports.
        Backups.reboot(folder);
        return this;
    }

    /** A run as {@code status --json} shows it. */
    record Run(
            String number,
            String identity,
            String name,
            String phase,
            String submitted,
            int results,
            String recoveries,
            String error) {
        static List<Run> allIn(String status) {
            return Stream.of(status.split("\\{(?=\"run\":)"))
                    .skip(1)
                    .map(run -> new Run(
                            field(run, "run"),
                            field(run, "identity"),
                            field(run, "name"),
                            field(run, "phase"),
                            field(run, "submitted_ms"),
                            Integer.parseInt(field(run, "results")),
                            field(run, "recoveries"),
                            field(run, "error")))
                    .toList();
        }

        boolean isRunning() {
            return phase.equals("running");
        }

        private static String field(String json, String name) {
            return Pattern.compile("\"" + name + "\":(?:\"([^\"]*)\"|(\\d+))")
                    .matcher(json)
                    .results()
                    .map(found -> found.group(found.group(1) == null ? 2 : 1))
                    .findFirst()
                    .orElseThrow();
        }
    }

    List<Run> runs() throws IOException {
        return Run.allIn(Files.readString(shown.resolve("status.json")));
    }

    static Map<Path, String> hashesIn(Path root) throws IOException {
        Map<Path, String> hashes = new TreeMap<>();
        for (Path file : filesIn(root)) {
            hashes.put(root.relativize(file), Sha256.of(Files.readAllBytes(file)));
        }
        return hashes;
    }

    private static List<Path> filesIn(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static String replace(String text, Pattern any, Map<String, String> changes) {
        return any.matcher(text).replaceAll(found -> Matcher.quoteReplacement(changes.get(found.group())));
    }

    private static String encoded(Address address) {
        ByteSink port = new ByteSink();
        port.putSigned(address.port());
        return address.host() + new String(port.toArray(), StandardCharsets.ISO_8859_1);
    }

    private static byte[] withChecksums(Path file, byte[] bytes) {
        String name = file.getFileName().toString();
        if (name.startsWith("log_")) {
            for (int at = SEGMENT_HEADER_BYTES; at < bytes.length && bytes[at] != 0; ) {
                ByteSource in = new ByteSource(bytes).seek(at);
                var _ = in.bytes();
                ByteBuffer.wrap(bytes).putInt(in.position(), checksum(bytes, at, in.position()));
                at = in.position() + Integer.BYTES;
            }
        } else if (name.matches("(voters|snapshot\\.|growth-|partner-).*")) {
            ByteBuffer.wrap(bytes).putInt(checksum(bytes, Integer.BYTES, bytes.length));
        }
        return bytes;
    }

    private static int checksum(byte[] bytes, int from, int to) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, to - from);
        return (int) crc.getValue();
    }
}
