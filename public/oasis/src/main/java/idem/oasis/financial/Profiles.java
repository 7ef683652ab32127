package idem.oasis.financial;

import idem.oasis.tables.Folder;
import idem.oasis.tables.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads {@code fm_profile}, and knows what each calculation rule makes of its columns. */
final class Profiles {
    private static final String LAYOUT = "profile_id:i calcrule_id:i deductible1:f deductible2:f deductible3:f"
            + " attachment1:f limit1:f share1:f share2:f share3:f";
    private static final String STEP_LAYOUT =
            LAYOUT + " step_id:i trigger_start:f trigger_end:f payout_start:f payout_end:f limit2:f scale1:f scale2:f";

    /** A rule's number plus this is that rule across an account's layers, followed by a share. */
    private static final int ACROSS_LAYERS = 100;

    private static final int PASS_THROUGH = 100;

    private static final Set<Integer> STEP_RULES = Set.of(27, 28, 29, 30, 31, 37);

    /** The rules that Oasis also has across layers. */
    private static final Set<Integer> ACCOUNT_RULES =
            Set.of(1, 3, 5, 7, 8, 10, 11, 12, 13, 14, 15, 16, 19, 20, 26, 33, 35, 36, 100);

    private enum Part {
        DEDUCTIBLE,
        DEDUCTIBLE_OF_LOSS,
        DEDUCTIBLE_OF_VALUE,
        DEDUCTIBLE_OF_LIMIT,
        FRANCHISE,
        REVERSE_FRANCHISE,
        MINIMUM,
        MAXIMUM,
        LIMIT,
        LIMIT_OF_LOSS,
        CEDED,
        ATTACHMENT,
        LAYER_LIMIT,
        SHARE,
        PLACED
    }

    private Profiles() {}

    static Map<Long, Terms> read(Folder folder, String directory) {
        String stepped = directory + "fm_profile_step";
        Rows rows = folder.has(stepped)
                ? folder.open(stepped, "calcrule_id", STEP_LAYOUT)
                : folder.open(directory + "fm_profile", "calcrule_id", LAYOUT);
        String id = rows.either("profile_id", "policytc_id");
        Map<Long, Terms> profiles = new HashMap<>();
        Set<List<Long>> stepIds = new HashSet<>();
        for (long last = 0; rows.next(); last = rows.longInteger(id)) {
            int rule = rows.integer("calcrule_id", Integer.MIN_VALUE, Integer.MAX_VALUE);
            if (!STEP_RULES.contains(rule)) {
                boolean across = ACCOUNT_RULES.contains(rule - ACROSS_LAYERS);
                rows.define(profiles, id, terms(rows, across ? rule - ACROSS_LAYERS : rule, across));
                continue;
            }
            Terms terms = profiles.get(rows.longInteger(id));
            if (terms == null || terms.steps().isEmpty()) {
                terms = terms(rows, PASS_THROUGH, false);
                rows.define(profiles, id, terms);
            } else if (rows.longInteger(id) != last) {
                throw rows.mustBe(id, "in the row after its profile's other steps");
            }
            if (!stepIds.add(List.of(rows.longInteger(id), rows.longInteger("step_id")))) {
                throw rows.mustBe("step_id", "unique for its " + id);
            } else if (rows.longInteger("step_id") == 1 && !terms.steps().isEmpty()) {
                throw rows.mustBe("step_id", "1 only in a profile's first row, since Oasis drops the steps above it");
            }
            terms.steps().add(step(rows, rule));
        }
        return profiles;
    }

    private static List<Part> parts(Rows row, int rule) {
        return switch (rule) {
            case 1, 40 -> List.of(Part.DEDUCTIBLE, Part.LIMIT);
            case 2 -> List.of(Part.DEDUCTIBLE, Part.ATTACHMENT, Part.LAYER_LIMIT, Part.SHARE);
            case 3 -> List.of(Part.DEDUCTIBLE, Part.FRANCHISE, Part.LIMIT);
            case 4 -> List.of(Part.DEDUCTIBLE_OF_VALUE, Part.LIMIT);
            case 5 -> List.of(Part.DEDUCTIBLE_OF_LOSS, Part.LIMIT_OF_LOSS);
            case 6 -> List.of(Part.DEDUCTIBLE_OF_VALUE);
            case 7 -> List.of(Part.DEDUCTIBLE, Part.MINIMUM, Part.MAXIMUM, Part.LIMIT);
            case 8 -> List.of(Part.DEDUCTIBLE, Part.MINIMUM, Part.LIMIT);
            case 9 -> List.of(Part.DEDUCTIBLE_OF_LIMIT, Part.LIMIT);
            case 10 -> List.of(Part.DEDUCTIBLE, Part.MAXIMUM);
            case 11 -> List.of(Part.DEDUCTIBLE, Part.MINIMUM);
            case 12 -> List.of(Part.DEDUCTIBLE);
            case 13 -> List.of(Part.DEDUCTIBLE, Part.MINIMUM, Part.MAXIMUM);
            case 14, 41 -> List.of(Part.LIMIT);
            case 15 -> List.of(Part.DEDUCTIBLE, Part.LIMIT_OF_LOSS);
            case 16 -> List.of(Part.DEDUCTIBLE_OF_LOSS);
            case 17 -> List.of(Part.DEDUCTIBLE_OF_LOSS, Part.ATTACHMENT, Part.LAYER_LIMIT, Part.SHARE);
            case 18 -> List.of(Part.DEDUCTIBLE_OF_VALUE, Part.ATTACHMENT, Part.LAYER_LIMIT, Part.SHARE);
            case 19 -> List.of(Part.DEDUCTIBLE_OF_LOSS, Part.MINIMUM, Part.MAXIMUM);
            case 20 -> List.of(Part.DEDUCTIBLE, Part.REVERSE_FRANCHISE);
            case 21 ->
                throw row.mustBe(
                        "calcrule_id", "13, with the deductible as an amount, since Oasis leaves out that of rule 21");
            case 22 -> List.of(Part.CEDED, Part.LAYER_LIMIT, Part.PLACED);
            case 23 -> List.of(Part.LAYER_LIMIT, Part.PLACED);
            case 24 -> List.of(Part.CEDED, Part.ATTACHMENT, Part.LAYER_LIMIT, Part.PLACED);
            case 25 -> List.of(Part.CEDED, Part.PLACED);
            case 26 -> List.of(Part.DEDUCTIBLE_OF_LOSS, Part.MINIMUM, Part.MAXIMUM, Part.LIMIT);
            case 33 -> List.of(Part.DEDUCTIBLE_OF_LOSS, Part.LIMIT);
            case 34 -> List.of(Part.DEDUCTIBLE, Part.ATTACHMENT, Part.SHARE);
            case 35 -> List.of(Part.DEDUCTIBLE_OF_LOSS, Part.MINIMUM, Part.MAXIMUM, Part.LIMIT_OF_LOSS);
            case 36 -> List.of(Part.DEDUCTIBLE, Part.MINIMUM, Part.MAXIMUM, Part.LIMIT_OF_LOSS);
            case 39 -> List.of(Part.DEDUCTIBLE, Part.FRANCHISE);
            case PASS_THROUGH -> List.of();
            default ->
                throw row.mustBe("calcrule_id", "a calculation rule that this program knows (see docs/oasis.md)");
        };
    }

    private static Terms terms(Rows row, int rule, boolean acrossLayers) {
        List<Part> parts = parts(row, rule);
        double deductible = parts.contains(Part.DEDUCTIBLE)
                ? amount(row, "deductible1")
                : parts.contains(Part.DEDUCTIBLE_OF_LIMIT) ? row.number("deductible1", 1) * amount(row, "limit1") : 0;
        double placed = parts.contains(Part.PLACED) ? row.number("share2", 1) * row.number("share3", 1) : 1;
        return new Terms(
                new Terms.Measure(
                        deductible,
                        parts.contains(Part.DEDUCTIBLE_OF_LOSS) ? row.number("deductible1", 1) : 0,
                        parts.contains(Part.DEDUCTIBLE_OF_VALUE) ? row.number("deductible1", 1) : 0),
                parts.contains(Part.FRANCHISE)
                        ? Terms.Franchise.PAYS_ABOVE
                        : parts.contains(Part.REVERSE_FRANCHISE) ? Terms.Franchise.PAYS_BELOW : Terms.Franchise.NONE,
                parts.contains(Part.MINIMUM) ? amount(row, "deductible2") : 0,
                parts.contains(Part.MAXIMUM) ? maximum(row, rule) : Terms.UNLIMITED,
                parts.contains(Part.LIMIT_OF_LOSS)
                        ? new Terms.Measure(0, row.number("limit1", 1), 0)
                        : new Terms.Measure(parts.contains(Part.LIMIT) ? amount(row, "limit1") : Terms.UNLIMITED, 0, 0),
                refund(rule),
                parts.contains(Part.CEDED) ? row.number("share1", 1) : 1,
                parts.contains(Part.ATTACHMENT) ? amount(row, "attachment1") : 0,
                parts.contains(Part.LAYER_LIMIT) ? amount(row, "limit1") : Terms.UNLIMITED,
                parts.contains(Part.SHARE) || acrossLayers ? row.number("share1", 1) : placed,
                new ArrayList<>(),
                acrossLayers);
    }

    /** Some rules stand for a minimum, a maximum or both, and Oasis tells from the amount whether there is a maximum. */
    private static double maximum(Rows row, int rule) {
        double maximum = amount(row, "deductible3");
        return switch (rule) {
            case 19, 26, 35 -> maximum > 0 ? maximum : Terms.UNLIMITED;
            case 36 -> maximum > amount(row, "deductible1") ? maximum : Terms.UNLIMITED;
            default -> maximum;
        };
    }

    private static Terms.Refund refund(int rule) {
        return switch (rule) {
            case 2, 17, 18, 20, 34, 40, 41 -> Terms.Refund.UNCOUNTED;
            case 15 -> Terms.Refund.UNTIL_THE_LIMIT_BINDS;
            case 33 -> Terms.Refund.UNLESS_ALL_IS_TAKEN;
            default -> Terms.Refund.UP_TO_THE_LIMIT;
        };
    }

    private static Step step(Rows row, int rule) {
        return new Step(
                row.number("trigger_start", 1),
                row.number("trigger_end", 1),
                amount(row, "payout_start") * (rule == 30 ? amount(row, "limit1") : 1),
                switch (rule) {
                    case 27, 29 -> Step.Basis.VALUE;
                    case 28, 37 -> Step.Basis.LOSS;
                    default -> Step.Basis.AMOUNT;
                },
                rule == 28 && amount(row, "payout_start") == 0,
                amount(row, "deductible1"),
                rule == 27 || rule == 37 ? amount(row, "limit1") : Terms.UNLIMITED,
                amount(row, "scale2"),
                amount(row, "limit2"),
                amount(row, "scale1"));
    }

    private static double amount(Rows row, String column) {
        return row.number(column, Double.MAX_VALUE);
    }
}
