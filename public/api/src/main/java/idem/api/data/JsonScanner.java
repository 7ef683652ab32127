package idem.api.data;

import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.spi.Misuse;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/** Takes the tokens of RFC 8259 off a text, and knows which line it is on. */
final class JsonScanner {
    private static final int MOST_BYTES = 1 << 30;

    /** Converting a longer number would take quadratic time. */
    static final int LONGEST_NUMBER = 1000;

    private static final int LONGEST_SHOWN = 20;
    private static final char END = 0;

    private final String name;
    private final String text;
    private int at;
    private int line = 1;
    private int depth;

    JsonScanner(String name, String text) {
        this.name = name;
        this.text = text;
        at = text.startsWith("\uFEFF") ? 1 : 0;
    }

    /** Takes UTF-8, or UTF-16 with the mark that Windows's tools give it. */
    static JsonScanner of(InputFile file) {
        if (file.size() > MOST_BYTES) {
            throw new InvalidInputException(file.name(), "takes over 1 GiB; save so much as a table");
        }
        byte[] bytes = file.read(0, (int) file.size());
        int mark = bytes.length < 2 ? 0 : (bytes[0] & 0xFF) << Byte.SIZE | (bytes[1] & 0xFF);
        Charset charset = mark == 0xFFFE
                ? StandardCharsets.UTF_16LE
                : mark == 0xFEFF ? StandardCharsets.UTF_16BE : StandardCharsets.UTF_8;
        String text = new String(bytes, charset);
        if (text.indexOf('\uFFFD') >= 0 && !Arrays.equals(bytes, text.getBytes(charset))) {
            throw new InvalidInputException(file.name(), "is not valid " + charset.name() + "; save it as UTF-8");
        }
        return new JsonScanner(file.name(), text);
    }

    /** Returns the first character of the next token, or 0 at the end. */
    char peek() {
        for (; at < text.length() && " \t\r\n".indexOf(text.charAt(at)) >= 0; at++) {
            line += text.charAt(at) == '\n' ? 1 : 0;
        }
        return current();
    }

    /** Returns the line of the token that was last taken or peeked at. */
    int line() {
        return line;
    }

    /** Takes the token if it is next. */
    boolean take(String token) {
        boolean isNext = peek() == token.charAt(0) && text.startsWith(token, at);
        at += isNext ? token.length() : 0;
        return isNext;
    }

    /** Takes the bracket that is next, and says whether anything comes before its {@code close}. */
    boolean open(String close) {
        at++;
        if (++depth > Misuse.MAX_VALUE_DEPTH) {
            throw invalid(line, "is nested more than " + Misuse.MAX_VALUE_DEPTH + " deep");
        }
        return !closes(close);
    }

    /** Says, after an element or a member, whether another follows. */
    boolean more(String close) {
        if (closes(close)) {
            return false;
        } else if (!take(",")) {
            throw expected("a comma or " + close);
        } else if (peek() == close.charAt(0)) {
            throw invalid(line, "is not valid JSON: no comma may come before " + close);
        }
        return true;
    }

    /** Takes a member's name and its colon. */
    String member() {
        if (peek() != '"') {
            throw expected("a name in double quotes");
        }
        String member = string();
        if (!take(":")) {
            throw expected("a colon");
        }
        return member;
    }

    /** Takes the string that is next. */
    String string() {
        var content = new StringBuilder();
        for (at++; current() != '"'; at++) {
            if (current() < ' ') {
                throw expected("a closing quote, or an escape such as \\n");
            }
            content.append(current() == '\\' ? escaped() : current());
        }
        at++;
        return content.toString();
    }

    /** Takes a number, as it is written. */
    String number() {
        var _ = peek();
        int from = at;
        skipOneOf("-");
        if (!skipOneOf("0")) {
            digits();
        }
        if (skipOneOf(".")) {
            digits();
        }
        if (skipOneOf("eE")) {
            skipOneOf("+-");
            digits();
        }
        if (at - from > LONGEST_NUMBER) {
            throw invalid(line, "has a number of over " + LONGEST_NUMBER + " characters");
        }
        return text.substring(from, at);
    }

    void requireEnd() {
        if (peek() != END || at < text.length()) {
            throw expected("the end");
        }
    }

    InvalidInputException invalid(int where, String problem) {
        return new InvalidInputException(name, where, problem);
    }

    InvalidInputException expected(String what) {
        return invalid(line, "is not valid JSON: it needs " + what + ", but has " + upcoming());
    }

    /** Shows the beginning of what is left. */
    String upcoming() {
        int end = at;
        while (end < Math.min(text.length(), at + LONGEST_SHOWN) && text.charAt(end) >= ' ') {
            end++;
        }
        return at >= text.length()
                ? "ended"
                : end == at ? "a line break or a control character" : text.substring(at, end);
    }

    private boolean closes(String close) {
        boolean closes = take(close);
        depth -= closes ? 1 : 0;
        return closes;
    }

    private char current() {
        return at < text.length() ? text.charAt(at) : END;
    }

    private char escaped() {
        at++;
        int simple = "\"\\/bfnrt".indexOf(current());
        if (simple >= 0) {
            return "\"\\/\b\f\n\r\t".charAt(simple);
        }
        int from = at + 1;
        boolean isCode = current() == 'u' && from + 4 <= text.length();
        for (int digit = from; isCode && digit < from + 4; digit++) {
            isCode = HexFormat.isHexDigit(text.charAt(digit));
        }
        if (!isCode) {
            throw expected("an escape after a backslash, such as \\\\ for the backslash itself");
        }
        at += 4;
        return (char) HexFormat.fromHexDigits(text, from, from + 4);
    }

    private void digits() {
        if (!skipOneOf("0123456789")) {
            throw expected("a digit");
        }
        while (current() >= '0' && current() <= '9') {
            at++;
        }
    }

    private boolean skipOneOf(String characters) {
        boolean isOne = characters.indexOf(current()) >= 0;
        at += isOne ? 1 : 0;
        return isOne;
    }
}
