package idem.cli.report;

import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Shows why a program was refused. */
public final class RefusalReport {
    /** A mistake in a loop of the wiring is made for thousands of objects, and would bury every other. */
    private static final int SHOWN_PER_LINE = 3;

    private record Site(RefusalCode code, String location) {}

    private RefusalReport() {}

    public static void print(List<Refusal> refusals, PrintWriter err) {
        Map<Site, Integer> counts = new HashMap<>();
        int shown = 0;
        for (Refusal refusal : refusals) {
            if (counts.merge(new Site(refusal.code(), refusal.location()), 1, Integer::sum) <= SHOWN_PER_LINE) {
                err.println(refusal.describe());
                err.println();
                shown++;
            }
        }
        int hidden = refusals.size() - shown;
        err.println(
                "idem: refused by the check, for " + refusals.size() + (refusals.size() == 1 ? " reason" : " reasons")
                        + (hidden == 0 ? "" : ", of which " + hidden + " repeat those above (--json lists all)"));
    }

    public static Json json(List<Refusal> refusals) {
        return new Json()
                .put("accepted", false)
                .put("refusals", refusals.stream().map(RefusalReport::json).toList());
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
