package idem.oasis;

import idem.api.Csv;
import idem.api.Input;
import idem.api.InvalidInputException;
import idem.oasis.sampling.PerilRule;
import idem.oasis.sampling.Sampling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What Oasis takes on its command lines. Here it is in an optional {@code settings.csv}, with the columns {@code key,value}. */
final class Options {
    private static final String FILE = "settings.csv";

    // These two are in the order of Oasis's numbers for them.
    private static final List<Sampling.Generator> GENERATORS = List.of(
            Sampling.Generator.MERSENNE_TWISTER,
            Sampling.Generator.HYPERCUBE_ON_TWISTER,
            Sampling.Generator.HYPERCUBE_ON_PHILOX);
    private static final List<PerilRule> PERIL_RULES =
            List.of(PerilRule.UNCHANGED, PerilRule.CAPPED_SUM, PerilRule.WORST_PERIL, PerilRule.MULTIPLICATIVE);

    private final Map<String, Long> values = new HashMap<>();

    /** Reads the file, which may set any of {@code keys} to a whole number. */
    Options(Input input, List<String> keys) {
        if (!input.has(FILE)) {
            return;
        }
        Csv rows = Csv.open(input, FILE, "key", "value");
        while (rows.next()) {
            if (!keys.contains(rows.trimmed("key"))) {
                throw rows.mustBe("key", "one of " + String.join(", ", keys));
            }
            if (values.put(rows.trimmed("key"), rows.longInteger("value")) != null) {
                throw rows.invalid(rows.trimmed("key") + " is set twice");
            }
        }
    }

    int get(String key, int min, int max, int byDefault) {
        Long value = values.get(key);
        if (value != null && (value < min || value > max)) {
            throw new InvalidInputException(FILE, key + " must be from " + min + " to " + max);
        }
        return value == null ? byDefault : value.intValue();
    }

    /** {@return how many periods the occurrences cover} */
    int years(int byDefault) {
        return get("years", 2, Integer.MAX_VALUE, byDefault);
    }

    boolean hasPerilRule() {
        return values.containsKey("gul_alloc_rule");
    }

    boolean allocatesByGroundUp() {
        return get("il_alloc_rule", 1, 3, 2) == 1;
    }

    Sampling sampling(int samples, double threshold) {
        return new Sampling(
                get("samples", 0, Sampling.MAX_SAMPLES, samples),
                GENERATORS.get(get("random_generator", 0, 2, 2)),
                PERIL_RULES.get(get("gul_alloc_rule", 0, 3, 1)),
                get("effective_damageability", 0, 1, 0) == 1,
                get("ignore_correlation", 0, 1, 0) == 0,
                threshold,
                true);
    }
}
