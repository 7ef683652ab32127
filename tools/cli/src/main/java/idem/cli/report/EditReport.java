package idem.cli.report;

import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.StoredBlobs;
import idem.engine.reuse.CodeChanges;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** What differs between a run and its base, and so is why anything was computed again. It is read from what the cluster keeps of both. */
public final class EditReport {
    private static final int MOST_LINES = 20;
    private static final int MOST_CLASS_BYTES = 1 << 24;
    private static final String CLASS_FILE = ".class";

    /** @param how a phrase such as "differs" or "is new" */
    private record Edit(String kind, String name, String how) {}

    private final ClusterClient client;
    private final Origin base;
    private final Origin run;
    private final List<Edit> edits = new ArrayList<>();

    public EditReport(ClusterClient client, Origin base, Origin run) {
        this.client = client;
        this.base = base;
        this.run = run;
        if (!base.build().equals(run.build())) {
            edits.add(new Edit("build", run.buildId(), "was " + base.buildId()));
        }
        compareInput();
        if (!base.digest().classFilesSha256().equals(run.digest().classFilesSha256())) {
            compareCode();
        }
    }

    public List<String> lines() {
        List<String> lines = new ArrayList<>();
        edits.stream()
                .limit(MOST_LINES)
                .forEach(edit -> lines.add(Table.printable("the " + edit.kind + " " + edit.name + " " + edit.how)));
        if (edits.size() > MOST_LINES) {
            lines.add("and " + (edits.size() - MOST_LINES) + " more edits, which --json lists");
        }
        return edits.isEmpty() ? List.of("no file, setting or method differs from the base's") : lines;
    }

    public List<Json> json() {
        return edits.stream()
                .map(edit ->
                        new Json().put("kind", edit.kind).put("name", edit.name).put("how", edit.how))
                .toList();
    }

    private void compareInput() {
        Optional<InputHashes> before = client.fetchUnlessGone(base.inputs()).map(StoredBlobs::inputHashes);
        Optional<InputHashes> after = client.fetchUnlessGone(run.inputs()).map(StoredBlobs::inputHashes);
        Map<String, Integer> settings = base.booking().notes().settings();
        Map<String, Integer> newSettings = run.booking().notes().settings();
        // A table that was too large to note must not seem to have lost all its rows.
        if (!settings.isEmpty() && !newSettings.isEmpty()) {
            differing(settings, newSettings, Integer::equals)
                    .forEach(key -> edits.add(new Edit("setting", key, how(key, settings, newSettings))));
        }
        if (before.isEmpty() || after.isEmpty()) {
            edits.add(new Edit("input", "of " + run.name(), "can't be compared, since a list of its files is lost"));
            return;
        }
        Map<String, String> files = before.get().byName();
        Map<String, String> newFiles = after.get().byName();
        differing(files, newFiles, String::equals)
                .forEach(file -> edits.add(new Edit("file", file, how(file, files, newFiles))));
    }

    private void compareCode() {
        int before = edits.size();
        Map<String, byte[]> entries = entriesOf(base);
        Map<String, byte[]> newEntries = entriesOf(run);
        if (entries.isEmpty() || newEntries.isEmpty()) {
            edits.add(new Edit("program", run.name(), "differs"));
            return;
        }
        differing(entries, newEntries, Arrays::equals)
                .filter(entry -> !entry.startsWith("META-INF/") || entry.endsWith(CLASS_FILE))
                .forEach(entry -> compareEntry(entry, entries, newEntries));
        if (edits.size() == before && !base.codeSha256().equals(run.codeSha256())) {
            edits.add(new Edit(
                    "program", run.name(), "differs only in its lines, its entry class, or a library outside its jar"));
        }
    }

    private void compareEntry(String entry, Map<String, byte[]> before, Map<String, byte[]> after) {
        if (!entry.endsWith(CLASS_FILE)) {
            edits.add(new Edit("resource", entry, how(entry, before, after)));
            return;
        }
        String type = entry.substring(0, entry.length() - CLASS_FILE.length()).replace('/', '.');
        byte[] classFile = before.get(entry);
        byte[] edited = after.get(entry);
        if (classFile == null || edited == null) {
            edits.add(new Edit("class", type, how(entry, before, after)));
            return;
        }
        try {
            CodeChanges.between(classFile, edited)
                    .forEach(part -> edits.add(new Edit(part.endsWith(")") ? "method" : "class", part, "differs")));
        } catch (RuntimeException _) {
            // The check reads only the classes that the program reaches, so this one may be anything.
            edits.add(new Edit("class", type, "differs"));
        }
    }

    /** Is empty for a bundled example, and for a jar that is lost or can't be read from the front. */
    private Map<String, byte[]> entriesOf(Origin origin) {
        Map<String, byte[]> entries = new TreeMap<>();
        byte[] jar = client.fetchUnlessGone(origin.jar()).orElse(new byte[0]);
        try (var zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (!entry.isDirectory()) {
                    entries.put(entry.getName(), contentOf(entry, zip));
                }
            }
            return entries;
        } catch (IOException | IllegalArgumentException _) {
            return Map.of();
        }
    }

    /** A resource may be large, and only its equality matters. */
    private static byte[] contentOf(ZipEntry entry, ZipInputStream zip) throws IOException {
        if (entry.getName().endsWith(CLASS_FILE)) {
            return zip.readNBytes(MOST_CLASS_BYTES);
        }
        zip.closeEntry();
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(entry.getCrc())
                .putLong(entry.getSize())
                .array();
    }

    private static <T> Stream<String> differing(Map<String, T> before, Map<String, T> after, BiPredicate<T, T> same) {
        return Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .filter(name -> !before.containsKey(name)
                        || !after.containsKey(name)
                        || !same.test(before.get(name), after.get(name)))
                .sorted();
    }

    private static String how(String name, Map<String, ?> before, Map<String, ?> after) {
        return !before.containsKey(name) ? "is new" : after.containsKey(name) ? "differs" : "is gone";
    }
}
