package idem.api.spi;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds a column or a member under the names that people give it, so that {@code annual_limit} finds "Annual Limit". Capitals and
 * the breaks between words don't count. A sign does, so "A-" and "shock -10" are not {@code a} and {@code shock10}.
 */
public final class Spellings {
    private static final char JOINED = '.';
    private static final char GAP = ' ';
    private static final char DASH = '-';

    /** @param breaks for each of the characters, what comes before it: {@link #JOINED}, {@link #GAP} or {@link #DASH} */
    private record Spelling(String characters, String breaks) {
        boolean hasTheCharactersOf(Spelling other) {
            return !characters.isEmpty() && characters.equals(other.characters);
        }

        /** A break can change a number: 1_5 may be no 15, and the dash in "shock-10" may be a minus. */
        boolean hasTheNumbersOf(Spelling other) {
            for (int at = 1; at < characters.length(); at++) {
                char mine = breaks.charAt(at);
                char theirs = other.breaks.charAt(at);
                if (Character.isDigit(characters.charAt(at))
                        && (mine == JOINED) != (theirs == JOINED)
                        && (Character.isDigit(characters.charAt(at - 1)) || mine == DASH || theirs == DASH)) {
                    return false;
                }
            }
            return true;
        }
    }

    private Spellings() {}

    /** {@return the places of the names that are just this one or, if none is, of those that are spelled like it} */
    public static int[] matching(List<String> names, String name) {
        int[] same = placesOf(names, name::equals);
        return same.length > 0 ? same : resembling(names, name, true);
    }

    /** {@return the places of the names that may or may not mean this one, as "layer-1" may mean {@code layer1}} */
    public static int[] doubtful(List<String> names, String name) {
        return resembling(names, name, false);
    }

    /** {@return what all the spellings of a name have in common} */
    public static String charactersOf(String name) {
        return spellingOf(name).characters;
    }

    private static int[] resembling(List<String> names, String name, boolean withItsNumbers) {
        Spelling wanted = spellingOf(name);
        return placesOf(names, each -> {
            Spelling spelling = spellingOf(each);
            return spelling.hasTheCharactersOf(wanted) && spelling.hasTheNumbersOf(wanted) == withItsNumbers;
        });
    }

    private static int[] placesOf(List<String> names, Predicate<String> test) {
        return IntStream.range(0, names.size())
                .filter(at -> test.test(names.get(at)))
                .toArray();
    }

    private static Spelling spellingOf(String name) {
        String text = name.strip();
        StringBuilder characters = new StringBuilder();
        StringBuilder breaks = new StringBuilder();
        char before = JOINED;
        for (int at = 0; at < text.length(); at++) {
            char c = text.charAt(at);
            if (isGap(c)) {
                before = GAP;
            } else if (c == DASH && !isSign(text, at)) {
                before = DASH;
            } else {
                characters.append(Character.toLowerCase(c));
                breaks.append(before);
                before = JOINED;
            }
        }
        return new Spelling(characters.toString(), breaks.toString());
    }

    /** A dash between words touches both or neither. A sign clings to one. */
    private static boolean isSign(String text, int at) {
        if (at == 0 || at == text.length() - 1) {
            return true;
        }
        char last = text.charAt(at - 1);
        char next = text.charAt(at + 1);
        return isGap(last) != isGap(next) || (Character.isDigit(next) && !Character.isLetterOrDigit(last));
    }

    private static boolean isGap(char c) {
        return c == '_' || Character.isSpaceChar(c) || Character.isWhitespace(c);
    }
}
