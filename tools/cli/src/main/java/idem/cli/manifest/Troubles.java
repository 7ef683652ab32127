package idem.cli.manifest;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Compares another build's lines of failures and waits with this one's. Builds differ in which line of source they blame,
 * and the first did not cut long messages or long lists short.
 */
final class Troubles {
    private static final Pattern LOCATION = Pattern.compile(" at \\S+:\\d+(?=: | for )");
    private static final Pattern REST = Pattern.compile("([\\d,]+) more (halted|were left waiting)");
    private static final Pattern WITHOUT_MESSAGE = Pattern.compile(".* halted in [^:]+: [^\\s:]+");
    private static final Pattern MESSAGE = Pattern.compile("(?s)( halted in .+?: [^\\s:]+):.*");
    private static final String CUT = "...";

    private Troubles() {}

    /** Returns {@code recorded}, with the reference's line in place of any that say the same in another build's way. */
    static List<String> reworded(List<String> recorded, List<String> reference) {
        List<String> lines = new ArrayList<>();
        int next = 0;
        for (String line : reference) {
            if (next >= recorded.size()) {
                break;
            }
            String was = recorded.get(next);
            Matcher rest = REST.matcher(line);
            if (rest.matches() && !REST.matcher(was).matches()) {
                long end = next + Long.parseLong(rest.group(1).replace(",", ""));
                lines.add(end <= recorded.size() ? line : was);
                next = (int) Math.min(end, recorded.size());
            } else {
                lines.add(saysTheSame(withoutLocation(was), withoutLocation(line)) ? line : was);
                next++;
            }
        }
        lines.addAll(recorded.subList(next, recorded.size()));
        return lines;
    }

    private static boolean saysTheSame(String was, String is) {
        return was.equals(is)
                || (is.endsWith(CUT) && was.startsWith(is.substring(0, is.length() - CUT.length())))
                || (was.startsWith(is + ": ") && WITHOUT_MESSAGE.matcher(is).matches());
    }

    static boolean isRest(String line) {
        return REST.matcher(line).matches();
    }

    static String withoutMessage(String line) {
        return MESSAGE.matcher(line).replaceFirst("$1");
    }

    static String withoutLocation(String line) {
        return LOCATION.matcher(line).replaceFirst("");
    }
}
