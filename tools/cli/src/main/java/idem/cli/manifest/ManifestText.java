package idem.cli.manifest;

import idem.api.InvalidInputException;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.History;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

// UTF-8 lines in this order, with one space between fields. The last field is the rest of the line; in it, backslashes
// and control characters are written as Unicode escapes are in Java.
//
//   idem-manifest 2
//   run IDENTITY CHECK...                    only for a run on a cluster; a word for each way in which it was checked,
//                                            base=IDENTITY if it reused a run, and input-from=IDENTITY for each that it
// read
//   program JAR-SHA256 CODE-SHA256 NAME
//   jdk VERSION
//   idem BUILD                               the rest of the line of `idem --version`; format 1 lacks it
//   entry CLASS                              only after `--program`
//   set KEY=VALUE                            for each `--set`, in order
//   input SHA256 NAME                        for each input file
//   result SHA256 NAME                       for each result
//   receipt SHA256                           from here to the objects, only if the run finished
//   trouble TEXT                             for each failure or wait
//   children COUNT SERVED DIGEST
//   object SERVED HASH MILESTONES NAME       for each wired object; MILESTONES is hex, or - for none
//   end
/** A manifest as text that a person can read, and compare with {@code diff} and {@code sha256sum}. */
public final class ManifestText {
    private static final String HEADER = "idem-manifest";
    public static final int TELLING_BYTES = HEADER.length() + 1;
    private static final String VERSION = "2";
    private static final String WITHOUT_BUILD = "1";
    private static final String IDEM = "Idem ";
    private static final HexFormat HEX = HexFormat.of();

    private final String file;
    private final List<String> lines;
    private int read;

    private ManifestText(String file, String text) {
        this.file = file;
        this.lines = text.lines().toList();
    }

    public static String format(Manifest manifest) {
        Provenance from = manifest.provenance();
        List<String> lines = new ArrayList<>();
        lines.add(HEADER + " " + VERSION);
        if (manifest.identity() != null) {
            lines.add(("run " + escape(manifest.identity()) + " " + String.join(" ", manifest.checks())).strip());
        }
        lines.add("program " + from.jarSha256() + " " + from.codeSha256() + " " + escape(from.name()));
        lines.add("jdk " + escape(from.jdk()));
        lines.add("idem " + escape(from.build().replaceFirst("^" + IDEM, "")));
        if (!from.entry().isEmpty()) {
            lines.add("entry " + escape(from.entry()));
        }
        from.settings().forEach(setting -> lines.add("set " + escape(setting)));
        from.inputs().forEach((name, hash) -> lines.add("input " + hash + " " + escape(name)));
        manifest.results().forEach((name, hash) -> lines.add("result " + hash + " " + escape(name)));
        Account account = manifest.account();
        if (account != null) {
            lines.add("receipt " + account.receipt());
            account.troubles().forEach(trouble -> lines.add("trouble " + escape(trouble)));
            lines.add(lineOf(account.children()));
            for (History history : account.histories()) {
                String milestones = history.milestones().length == 0 ? "-" : HEX.formatHex(history.milestones());
                lines.add("object " + history.served() + " " + HEX.toHexDigits(history.hash()) + " " + milestones + " "
                        + escape(history.name()));
            }
        }
        lines.add("end\n");
        return String.join("\n", lines);
    }

    public static String lineOf(Children children) {
        return "children " + children.count() + " " + children.served() + " " + HEX.toHexDigits(children.digest());
    }

    /** Reads a manifest, or throws {@link InvalidInputException} with the line that is wrong. */
    public static Manifest parse(String file, String text) {
        ManifestText reader = new ManifestText(file, text);
        try {
            return reader.manifest();
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            throw reader.invalid(reader.read, "a field is malformed");
        }
    }

    /** Tells whether a file is empty or begins like a manifest, so that nothing else is ever overwritten by one. */
    public static boolean isManifest(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return isManifest(in.readNBytes(TELLING_BYTES));
        }
    }

    /** Does the same by the first {@link #TELLING_BYTES}, or by all if there are fewer. */
    public static boolean isManifest(byte[] beginning) {
        return beginning.length == 0 || new String(beginning, StandardCharsets.UTF_8).equals(HEADER + " ");
    }

    private Manifest manifest() {
        String version = take(HEADER, 1)[0];
        if (!version.equals(VERSION) && !version.equals(WITHOUT_BUILD)) {
            throw new InvalidInputException(
                    file, "is in a later version's format; verify it with that version of Idem, or a later one");
        }
        List<String> run = isNext("run") ? List.of(take("run", 1)[0].split(" ")) : List.of();
        String[] program = take("program", 3);
        String jdk = take("jdk", 1)[0];
        String build = version.equals(WITHOUT_BUILD) ? "" : IDEM + take("idem", 1)[0];
        String entry = isNext("entry") ? take("entry", 1)[0] : "";
        List<String> settings = settings();
        Provenance provenance =
                new Provenance(program[2], program[0], program[1], jdk, build, hashes("input"), settings, entry);
        Manifest manifest = new Manifest(
                run.isEmpty() ? null : run.getFirst(),
                run.stream().skip(1).toList(),
                provenance,
                hashes("result"),
                isNext("receipt") ? account() : null);
        if (!lines.subList(read, lines.size()).equals(List.of("end"))) {
            throw invalid(read + 1, "expected the last line, \"end\"");
        }
        return manifest;
    }

    private List<String> settings() {
        List<String> settings = new ArrayList<>();
        Set<String> keys = new HashSet<>();
        while (isNext("set")) {
            String setting = take("set", 1)[0];
            if (!keys.add(setting.substring(0, setting.indexOf('=')))) {
                throw invalid(read, "a key is set twice");
            }
            settings.add(setting);
        }
        return settings;
    }

    private Account account() {
        String receipt = take("receipt", 1)[0];
        List<String> troubles = new ArrayList<>();
        while (isNext("trouble")) {
            troubles.add(take("trouble", 1)[0]);
        }
        String[] sums = take("children", 3);
        Children children =
                new Children(Long.parseLong(sums[0]), Long.parseLong(sums[1]), HexFormat.fromHexDigitsToLong(sums[2]));
        List<History> histories = new ArrayList<>();
        while (isNext("object")) {
            String[] fields = take("object", 4);
            byte[] milestones = HEX.parseHex(fields[2].equals("-") ? "" : fields[2]);
            histories.add(new History(
                    fields[3], Long.parseLong(fields[0]), HexFormat.fromHexDigitsToLong(fields[1]), milestones));
        }
        return new Account(receipt, histories, children, troubles);
    }

    private Map<String, String> hashes(String keyword) {
        Map<String, String> hashes = new TreeMap<>();
        while (isNext(keyword)) {
            String[] fields = take(keyword, 2);
            // A reader might believe the first of two lines, while only the second was verified.
            if (hashes.put(fields[1], fields[0]) != null) {
                throw invalid(read, fields[1] + " is listed twice");
            }
        }
        return hashes;
    }

    private boolean isNext(String keyword) {
        return read < lines.size() && lines.get(read).startsWith(keyword + " ");
    }

    private String[] take(String keyword, int count) {
        if (!isNext(keyword)) {
            throw invalid(read + 1, "expected a line that begins with \"" + keyword + "\"");
        }
        String[] fields = lines.get(read++).substring(keyword.length() + 1).split(" ", count);
        fields[count - 1] = unescape(fields[count - 1]);
        return fields;
    }

    private InvalidInputException invalid(int line, String problem) {
        return new InvalidInputException(file, line, problem + "; this is not a manifest, or it is damaged");
    }

    private static String escape(String text) {
        StringBuilder escaped = new StringBuilder();
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c == '\\' || Character.isISOControl(c) || Character.isSurrogate(c)) {
                escaped.append("\\u").append(HEX.toHexDigits(c));
            } else {
                escaped.append(c);
            }
        }
        return escaped.toString();
    }

    private static String unescape(String escaped) {
        StringBuilder text = new StringBuilder();
        int done = 0;
        for (int at = escaped.indexOf("\\u"); at >= 0; at = escaped.indexOf("\\u", done)) {
            text.append(escaped, done, at).append((char) HexFormat.fromHexDigits(escaped, at + 2, at + 6));
            done = at + 6;
        }
        return text.append(escaped, done, escaped.length()).toString();
    }
}
