package idem.api;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's name, in which {@code *} stands for any characters but a slash. It matches files, and all that is in the folders that
 * it matches. As with a single name, capitals and an added {@code .gz} don't count, but they do in a partition's value.
 */
final class FilePattern {
    private static final Pattern PIECES = Pattern.compile("(?=[*/])|(?<=[*/])");

    private final String path;
    private final Pattern asWritten;
    private final List<Pattern> asFolded;
    private final Pattern folders;

    FilePattern(String name) {
        path = name.endsWith("/") ? name.substring(0, name.length() - 1) : name;
        asWritten = compile(path, path, "(?:/.*)?");
        asFolded = List.of(compileFolded(path, "()(?:\\.gz)?"), compileFolded(path + "/", "(.*)"));
        folders = compileFolded(path.substring(0, path.lastIndexOf('/') + 1), "");
    }

    boolean matches(String file) {
        return spelled(file) != null;
    }

    /** {@return a file's path as the name spells it, so that capitals don't change the order of parts, or null if it does not match} */
    @Nullable
    String spelled(String file) {
        if (asWritten.matcher(file).matches()) {
            return file;
        }
        for (Pattern pattern : asFolded) {
            Matcher match = pattern.matcher(folded(file));
            if (match.matches()) {
                String[] between = (match.group(match.groupCount()).isEmpty() ? path : path + "/").split("\\*", -1);
                return IntStream.range(0, between.length)
                        .mapToObj(at -> between[at] + file.substring(match.start(at + 1), match.end(at + 1)))
                        .collect(Collectors.joining());
            }
        }
        return null;
    }

    /** As with a single name, a folder that is spelled just as asked hides those that differ from it in capitals. */
    List<String> withoutOtherSpellingsOfItsFolder(List<String> files) {
        int star = path.indexOf('*');
        String folder = star < 0 ? path + "/" : path.substring(0, path.lastIndexOf('/', star) + 1);
        return files.stream().noneMatch(file -> file.startsWith(folder))
                ? files
                : files.stream()
                        .filter(file ->
                                file.startsWith(folder) || !file.regionMatches(true, 0, folder, 0, folder.length()))
                        .toList();
    }

    /** {@return a file that the name does not match, though it would if two stars stood for any folders, as they do elsewhere} */
    Optional<String> firstAtAnotherDepth(Stream<String> files) {
        if (!path.contains("**")) {
            return Optional.empty();
        }
        Pattern anyDepth = Pattern.compile(
                Pattern.quote(path)
                        .replace("**/", "\\E(?:.{0,}/)?\\Q")
                        .replace("**", "\\E.{0,}\\Q")
                        .replace("*", "\\E[^/]*\\Q"),
                Pattern.DOTALL);
        return files.filter(file -> anyDepth.matcher(file).matches() && !matches(file))
                .findFirst();
    }

    /** {@return whether the name picks among what is in a folder, which ends in a slash} The input's top is not counted. */
    boolean looksIn(String folder) {
        return !folder.isEmpty() && folders.matcher(folded(folder)).matches();
    }

    /** {@return whether the name's last part has an ending} A file such as {@code t.R} beside the folder {@code t} is nothing of the table's. */
    boolean endsInAnEnding() {
        return path.lastIndexOf('.') > path.lastIndexOf('/');
    }

    /** {@return what the name says of the folder or file at some depth, which is nothing below its own end} */
    String nameAt(int depth) {
        String[] names = path.split("/", -1);
        return depth < names.length ? names[depth] : "";
    }

    /** {@return a path in small letters, but for its partitions' values, since grade=a and grade=A hold different rows} */
    static String folded(String path) {
        StringBuilder folded = new StringBuilder();
        int foldersEnd = path.lastIndexOf('/');
        boolean isValue = false;
        for (int at = 0; at < path.length(); ) {
            int c = path.codePointAt(at);
            isValue = c != '/' && at < foldersEnd && (isValue || c == '=');
            folded.appendCodePoint(isValue ? c : Character.toLowerCase(Character.toUpperCase(c)));
            at += Character.charCount(c);
        }
        return folded.toString();
    }

    /** What follows a star may lie in a partition's value, where a folded path keeps its capitals. */
    private static Pattern compileFolded(String path, String ending) {
        return compile(folded(path), path, ending);
    }

    /** Each piece between stars and slashes may be spelled as in either path. */
    private static Pattern compile(String path, String other, String ending) {
        String[] pieces = PIECES.split(path, -1);
        String[] others = PIECES.split(other, -1);
        String regex = IntStream.range(0, pieces.length)
                .mapToObj(at -> pieces[at].equals("*")
                        ? "([^/]*)"
                        : "(?>" + Pattern.quote(pieces[at]) + "|" + Pattern.quote(others[at]) + ")")
                .collect(Collectors.joining());
        return Pattern.compile(regex + ending, Pattern.DOTALL);
    }
}
