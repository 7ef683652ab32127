package idem.verifier.program;

import idem.api.Publisher;
import idem.api.spi.Misuse;
import java.util.List;
import java.util.regex.Pattern;

/** A publisher as the wiring made it. */
public record WiredPublisher(List<String> patterns) implements Publisher {
    private static final Pattern FILE_NAME = Pattern.compile("[A-Za-z0-9_-][A-Za-z0-9._-]{0,199}");

    @Override
    public void publish(String name, byte[] content) {
        requirePublishable(name);
        WiredActivity.running().publish(name, content.clone());
    }

    /** Throws unless {@code name} is well formed and matches one of the patterns. */
    public void requirePublishable(String name) {
        if (!isResultName(name) || !matchesAny(patterns, name)) {
            throw Misuse.notPublishable(name);
        }
    }

    /** Tells whether a result may have this name. None begins with a dot, or leads out of its folder. */
    public static boolean isResultName(String name) {
        return FILE_NAME.matcher(name).matches();
    }

    /** Tells whether {@code pattern} has at most one star, and is otherwise made like a result's name. */
    public static boolean isWellFormed(String pattern) {
        return FILE_NAME.matcher(pattern.replaceFirst("\\*", "_")).matches();
    }

    public static boolean matchesAny(List<String> patterns, String name) {
        return patterns.stream().anyMatch(pattern -> matches(pattern, name));
    }

    /** Tells whether a result's name fits a pattern. */
    public static boolean matches(String pattern, String name) {
        int star = pattern.indexOf('*');
        if (star < 0) {
            return pattern.equals(name);
        }
        return name.length() >= pattern.length() - 1
                && name.startsWith(pattern.substring(0, star))
                && name.endsWith(pattern.substring(star + 1));
    }
}
