package idem.verifier.program;

import idem.api.Publisher;
import idem.api.spi.Misuse;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A publisher as the wiring made it. */
public record WiredPublisher(List<String> patterns) implements Publisher {
    private static final int MOST_CHARS = 200;
    private static final String PART = "[A-Za-z0-9_=-][A-Za-z0-9._=-]*";
    private static final Pattern NAME = Pattern.compile(PART + "(?:/" + PART + ")*");

    @Override
    public void publish(String name, byte[] content) {
        requirePublishable(name);
        WiredActivity.running().publish(name, content.clone());
    }

    @Override
    public void append(String name, byte[] piece) {
        requirePublishable(name);
        WiredActivity.running().append(name, piece.clone());
    }

    /** Throws unless {@code name} is well formed and matches one of the patterns. */
    public void requirePublishable(String name) {
        if (!isResultName(name) || !matchesAny(patterns, name)) {
            throw Misuse.notPublishable(name);
        }
    }

    /** Tells whether a result may have this name. No part of one begins with a dot, so none leads out of its folder. */
    public static boolean isResultName(String name) {
        return name.length() <= MOST_CHARS && NAME.matcher(name).matches();
    }

    /** Tells whether {@code pattern} has at most one star in each part, and is otherwise made like a result's name. */
    public static boolean isWellFormed(String pattern) {
        return isResultName(pattern.replace('*', '_'))
                && Stream.of(pattern.split("/", -1)).allMatch(part -> part.indexOf('*') == part.lastIndexOf('*'));
    }

    public static boolean matchesAny(List<String> patterns, String name) {
        return patterns.stream().anyMatch(pattern -> matches(pattern, name));
    }

    /** Tells whether a result's name fits a pattern. */
    public static boolean matches(String pattern, String name) {
        return overlap(pattern, name);
    }

    /** Tells whether any name fits both patterns. */
    public static boolean overlap(String one, String other) {
        int oneSlash = one.indexOf('/');
        int otherSlash = other.indexOf('/');
        if (oneSlash < 0 || otherSlash < 0) {
            return oneSlash == otherSlash && partsOverlap(one, other);
        }
        return partsOverlap(one.substring(0, oneSlash), other.substring(0, otherSlash))
                && overlap(one.substring(oneSlash + 1), other.substring(otherSlash + 1));
    }

    /** With a star in both, a long enough name can have both prefixes and both suffixes, if they agree. */
    private static boolean partsOverlap(String one, String other) {
        int oneStar = one.indexOf('*');
        int otherStar = other.indexOf('*');
        if (oneStar < 0) {
            return otherStar < 0 ? one.equals(other) : partsOverlap(other, one);
        }
        String prefix = one.substring(0, oneStar);
        String suffix = one.substring(oneStar + 1);
        if (otherStar < 0) {
            return other.length() >= one.length() - 1 && other.startsWith(prefix) && other.endsWith(suffix);
        }
        return (other.startsWith(prefix) || prefix.startsWith(other.substring(0, otherStar)))
                && (other.endsWith(suffix) || suffix.endsWith(other.substring(otherStar + 1)));
    }
}
