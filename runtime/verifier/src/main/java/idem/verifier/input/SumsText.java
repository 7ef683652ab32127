package idem.verifier.input;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.InvalidInputException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a list of SHA-256 hashes, as the usual tools of Linux, macOS, BSD and Windows write it. */
final class SumsText {
    /** @param sha256 in lower case */
    record Entry(int line, String name, String sha256) {}

    private static final String HASH = "(?<hash>\\p{XDigit}{64})";
    private static final String NEXT_LINE = " *\\r?\\n";

    /** A backslash before a line says that its name has escapes. */
    private static final String ESCAPED = "\\\\?";

    private static final List<Pattern> ENTRIES = Stream.of(
                    // sha256sum, shasum, and BSD's sha256 -r, which has no second space
                    ESCAPED + HASH + "[ \\t][ *]?(?<name>[^\\r\\n\\x00]+)",
                    // The first two with --tag, BSD's sha256, and openssl
                    ESCAPED + "SHA(?:2-)?256 ?\\((?<name>[^\\r\\n\\x00]+)\\) ?= " + HASH,
                    // certutil -hashfile, which once put a space between bytes
                    "SHA256 hash of (?:file (?=.*\\r?\\n.. ))?(?<name>.+):" + NEXT_LINE
                            + "(?<hash>(?:\\p{XDigit}{2} ?){32})",
                    // PowerShell's Get-FileHash as a table, as a list and as CSV
                    "SHA256 +" + HASH + " +(?<name>.*\\S) *",
                    "Algorithm : SHA256" + NEXT_LINE + "Hash +: " + HASH + NEXT_LINE + "Path +: (?<name>.*\\S) *",
                    "\"SHA256\"[,;]\"" + HASH + "\"[,;]\"(?<name>.+)\"")
            .map(SumsText::wholeLines)
            .toList();

    /** What {@code gpg --clearsign} puts before and after a text. The signature is not checked. */
    private static final String SIGNED = "-----BEGIN PGP SIGNED MESSAGE-----(?:\\r?\\nHash: .*)?"
            + "|-----BEGIN PGP SIGNATURE-----(?s:.*?)-----END PGP SIGNATURE-----";

    /** Comments, blank lines, and what certutil and PowerShell put around their entries. */
    private static final Pattern NO_ENTRY = wholeLines(
            SIGNED
                    + "|#.*|[- \\t]*|CertUtil: -hashfile command completed successfully\\.|\\W*Algorithm\\W+Hash\\W+Path[\" ]*");

    private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\nr])");

    private SumsText() {}

    /** Throws {@link InvalidInputException} for a line that it can't read, since that may be the entry of a damaged file. */
    static List<Entry> parse(String file, byte[] bytes) {
        String text = decode(bytes).replace("\uFEFF", "");
        List<Matcher> kinds = Stream.concat(ENTRIES.stream(), Stream.of(NO_ENTRY))
                .map(kind -> kind.matcher(text))
                .toList();
        List<Entry> entries = new ArrayList<>();
        int line = 1;
        for (int at = 0; at < text.length(); ) {
            Matcher found = firstAt(at, kinds, text.length(), file, line);
            if (!found.pattern().equals(NO_ENTRY)) {
                entries.add(new Entry(
                        line,
                        nameIn(found),
                        found.group("hash").replace(" ", "").toLowerCase(Locale.ROOT)));
            }
            line += (int) found.group().chars().filter(c -> c == '\n' || c == 0).count();
            at = found.end();
        }
        if (entries.isEmpty()) {
            throw new InvalidInputException(
                    file, "lists no file, so it may have been cut short; write it again, or remove it");
        }
        return entries;
    }

    private static Matcher firstAt(int start, List<Matcher> kinds, int end, String file, int line) {
        return kinds.stream()
                .filter(kind -> kind.region(start, end).lookingAt())
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        file, line, "this is not a SHA-256 hash and a file's name; write the line as sha256sum does"));
    }

    private static String nameIn(Matcher entry) {
        if (!entry.group().startsWith("\\")) {
            return entry.group("name");
        }
        return ESCAPE.matcher(entry.group("name"))
                .replaceAll(escape -> Matcher.quoteReplacement(escape.group().translateEscapes()));
    }

    /** Windows PowerShell writes UTF-16, or the local code page. A name that is guessed wrongly here is refused as missing. */
    private static String decode(byte[] bytes) {
        if (bytes.length >= 2 && (bytes[0] & 0xfe) == 0xfe && (bytes[1] & 0xfe) == 0xfe) {
            return new String(bytes, UTF_16);
        }
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException _) {
            return new String(bytes, Charset.forName("windows-1252"));
        }
    }

    /** With {@code -z}, sha256sum ends each line with a zero byte. */
    private static Pattern wholeLines(String pattern) {
        return Pattern.compile("(?:" + pattern + ")(?:\\r*\\n|\\r|\\x00|\\z)");
    }
}
