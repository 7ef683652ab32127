package idem.verifier.input;

import idem.api.InvalidInputException;
import idem.api.spi.FileNames;
import java.text.Normalizer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** What the files called {@code SHA256SUMS}, in any folder of an input, say of its other files. Files that none lists pass. */
public final class InputSums {
    /** Enough for a million files. */
    private static final int MOST_BYTES = 256 << 20;

    private record Claim(String list, int line, String file, String sha256) {}

    private final List<Claim> claims = new ArrayList<>();
    private final Set<String> files;
    private final Map<String, String> byLooseName = new HashMap<>();

    private InputSums(List<String> names) {
        files = Set.copyOf(names);
        // A loose name that two files share names neither.
        names.forEach(name -> byLooseName.merge(loose(name), name, (_, _) -> ""));
    }

    /**
     * Reads the lists, but none of the files in them. It returns nothing if there is no list.
     *
     * @param isExempt says, by a file's name, that it need not be as listed, nor be there at all
     * @throws InvalidInputException if a list can't be read, or names a file that the input lacks
     */
    public static Optional<InputSums> of(RandomAccessInput input, Predicate<String> isExempt) {
        List<String> lists =
                input.files().stream().filter(FileNames::isChecksumList).toList();
        if (lists.isEmpty()) {
            return Optional.empty();
        }
        var sums = new InputSums(input.files());
        lists.forEach(list -> sums.add(list, SumsText.parse(list, read(input, list)), isExempt));
        return Optional.of(sums);
    }

    /** Throws {@link InvalidInputException} unless each listed file has its hash. The function gives that of a file as it is stored. */
    public void check(UnaryOperator<String> sha256Of) {
        List<Claim> broken = claims.stream()
                .filter(claim -> !claim.sha256.equals(sha256Of.apply(claim.file)))
                .toList();
        if (!broken.isEmpty()) {
            Claim first = broken.getFirst();
            throw new InvalidInputException(
                    first.file,
                    "has another SHA-256 than line " + first.line + " of " + first.list + " gives it"
                            + (broken.size() > 1 ? ", and " + (broken.size() - 1) + " more differ" : "")
                            + "; copy it again, or write " + first.list + " again if you have changed it");
        }
    }

    private static byte[] read(RandomAccessInput input, String list) {
        try {
            if (input.open(list).size() > MOST_BYTES) {
                throw new InvalidInputException(
                        list, "is larger than " + (MOST_BYTES >> 20) + " MiB; give each folder a list of its own");
            }
            return input.bytes(list);
        } catch (UnreadableInputError e) {
            throw e.asRefusal();
        }
    }

    private void add(String list, List<SumsText.Entry> entries, Predicate<String> isExempt) {
        String folder = list.substring(0, list.lastIndexOf('/') + 1);
        String root = rootOf(entries, folder, list);
        for (SumsText.Entry entry : entries) {
            String file = fileOf(entry, root, folder);
            // A list that was written into its own folder often has itself, as it was then.
            if (file.equals(list) || isExempt.test(file)) {
                continue;
            }
            if (!files.contains(file)) {
                throw new InvalidInputException(
                        list,
                        entry.line(),
                        "lists " + entry.name() + ", which the input lacks"
                                + (entry.name().matches(".*(\\.\\.\\.|\u2026)")
                                        ? "; PowerShell has cut the name short, so write the list with Export-Csv"
                                        : "; add the file, or remove the line"));
            }
            claims.add(new Claim(list, entry.line(), file, entry.sha256()));
        }
    }

    /**
     * A list that was made from elsewhere has the path of its own folder before each name, as in {@code C:\model\in\}. Returns the shortest
     * such beginning with which the most names are other files than the list.
     */
    private String rootOf(List<SumsText.Entry> entries, String folder, String list) {
        String first = entries.getFirst().name();
        String best = "";
        long most = 0;
        for (int end = 0; end < first.length() && most < entries.size(); end++) {
            if (end == 0 || first.charAt(end - 1) == '/' || first.charAt(end - 1) == '\\') {
                String root = first.substring(0, end);
                long found = entries.stream().allMatch(entry -> entry.name().startsWith(root))
                        ? entries.stream()
                                .map(entry -> fileOf(entry, root, folder))
                                .filter(file -> files.contains(file) && !file.equals(list))
                                .count()
                        : 0;
                if (found > most) {
                    best = root;
                    most = found;
                }
            }
        }
        return best;
    }

    /** Returns the name that the file has in the input, or would have. */
    private String fileOf(SumsText.Entry entry, String root, String folder) {
        String name = folder + entry.name().substring(root.length());
        if (files.contains(name)) {
            return name;
        }
        String plain = withoutDots(name);
        if (files.contains(plain)) {
            return plain;
        }
        String fromWindows = withoutDots(name.replace('\\', '/'));
        return files.contains(fromWindows) ? fromWindows : byLooseName.getOrDefault(loose(fromWindows), fromWindows);
    }

    private static String withoutDots(String path) {
        Deque<String> parts = new ArrayDeque<>();
        for (String part : path.split("/+", -1)) {
            if (part.equals("..") && !parts.isEmpty() && !parts.getLast().equals("..")) {
                parts.removeLast();
            } else if (!part.equals(".")) {
                parts.add(part);
            }
        }
        return String.join("/", parts);
    }

    /** Windows and macOS don't tell capitals apart, and macOS may write an accent apart from its letter. */
    private static String loose(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
    }
}
