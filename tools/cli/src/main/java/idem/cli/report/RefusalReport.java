package idem.cli.report;

import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Shows why a program was refused, and what its libraries may not do, by cause and within one screen. */
public final class RefusalReport {
    private static final int SCREEN_LINES = 40;
    private static final int REPEATS_SHOWN = 2;
    private static final int STEPS_AT_EACH_END = 3;
    private static final int WARNINGS_SHOWN = 8;

    /** One mistake may be made on many lines, or for thousands of objects. What has one cure has one cause. */
    private record Cause(RefusalCode code, String advice) {}

    private RefusalReport() {}

    public static void print(List<Refusal> refusals, PrintWriter err) {
        List<List<Refusal>> causes = grouped(refusals, refusal -> new Cause(refusal.code(), refusal.advice()));
        int lines = 0;
        int shown = 0;
        for (int i = 0; i < causes.size() && lines < SCREEN_LINES - 1; i++) {
            List<Refusal> group = causes.get(i);
            List<String> whole = explain(group);
            // Each later cause is owed its first line, up to half of the screen.
            int owed = Math.min(causes.size() - i - 1, SCREEN_LINES / 2);
            boolean fits = lines + whole.size() + owed < SCREEN_LINES;
            List<String> text = fits ? whole : whole.subList(0, 1);
            text.forEach(err::println);
            lines += text.size();
            shown += fits ? Math.min(group.size(), 1 + REPEATS_SHOWN) : 1;
        }
        err.println("idem: refused by the check, for " + count(refusals.size(), "reason")
                + (shown == refusals.size() ? "" : " with " + count(causes.size(), "cause") + " (--json lists all)"));
    }

    /** Lists the places where an accepted program's libraries would fail. */
    public static void printWarnings(List<Refusal> warnings, PrintWriter err) {
        err.println("idem: warning: the libraries can't run at " + count(warnings.size(), "place")
                + ". A request that gets to one throws, alike in every run (check --json lists all):");
        for (List<Refusal> group :
                grouped(warnings, Refusal::code).stream().limit(WARNINGS_SHOWN).toList()) {
            err.println("  " + group.getFirst().headline()
                    + (group.size() == 1 ? "" : ", and " + (group.size() - 1) + " more"));
        }
    }

    public static Json json(List<Refusal> refusals) {
        return new Json().put("accepted", false).put("refusals", each(refusals));
    }

    public static List<Json> each(List<Refusal> refusals) {
        return refusals.stream().map(RefusalReport::json).toList();
    }

    private static List<String> explain(List<Refusal> group) {
        Refusal first = group.getFirst();
        List<String> chain = new ArrayList<>(first.chain());
        if (chain.size() > 2 * STEPS_AT_EACH_END + 1) {
            chain.subList(STEPS_AT_EACH_END, chain.size() - STEPS_AT_EACH_END).clear();
            chain.add(STEPS_AT_EACH_END, "...");
        }
        Refusal brief = new Refusal(first.code(), first.location(), first.problem(), chain, first.advice());
        List<String> lines = new ArrayList<>(brief.describe().lines().toList());
        group.stream()
                .skip(1)
                .limit(REPEATS_SHOWN)
                .forEach(repeat -> lines.add("  Also " + repeat.location() + ": " + repeat.problem()));
        if (group.size() > 1 + REPEATS_SHOWN) {
            lines.add("  And " + (group.size() - 1 - REPEATS_SHOWN) + " more like these");
        }
        lines.add("");
        return lines;
    }

    private static List<List<Refusal>> grouped(List<Refusal> refusals, Function<Refusal, Object> key) {
        return List.copyOf(refusals.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    private static String count(int number, String noun) {
        return number + " " + noun + (number == 1 ? "" : "s");
    }

    private static Json json(Refusal refusal) {
        return new Json()
                .put("code", refusal.code().label())
                .put("location", refusal.location())
                .put("problem", refusal.problem())
                .put("chain", refusal.chain())
                .put("advice", refusal.advice());
    }
}
