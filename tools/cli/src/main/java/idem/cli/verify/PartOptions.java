package idem.cli.verify;

import idem.cli.command.CommandException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code [--sample SHARE [--seed N] | --part I/N]}, which pick the objects of an audit. */
final class PartOptions {
    private static final Pattern PART = Pattern.compile("(\\d{1,9})/(\\d{1,9})");
    private static final Pattern SHARE = Pattern.compile("(\\d*\\.?\\d+)(%?)");

    @Option(
            names = "--sample",
            paramLabel = "SHARE",
            description = "Repeat only a share of the objects, such as 0.01 or 1%%, of a run that had --audit.")
    private @Nullable String sample;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Which sample. Choose it after you have the manifest (default: at random).")
    private @Nullable Long seed;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Repeat only every Nth object, from the Ith. The N parts together are a whole audit.")
    private @Nullable String part;

    /** The ids of some objects, and what a verdict on them is worth. */
    record Pick(BitSet objects, boolean isPart, String worth) {}

    /** Also refuses options that are malformed. */
    boolean isGiven() {
        if ((sample != null && part != null) || (seed != null && sample == null)) {
            throw CommandException.badUsage("give either --sample, perhaps with --seed, or --part");
        }
        boolean isGiven = sample != null || part != null;
        if (isGiven) {
            var _ = pick(0);
        }
        return isGiven;
    }

    Pick pick(int objects) {
        return sample != null ? draw(sample, objects) : deal(Objects.requireNonNull(part), objects);
    }

    private static Pick deal(String text, int objects) {
        Matcher fields = PART.matcher(text);
        int index = fields.matches() ? Integer.parseInt(fields.group(1)) : 0;
        if (index < 1 || index > Integer.parseInt(fields.group(2))) {
            throw CommandException.badUsage("--part takes a part from 1/N to N/N, such as 3/8, not '" + text + "'");
        }
        int parts = Integer.parseInt(fields.group(2));
        var picked = new BitSet();
        IntStream.iterate(index - 1, id -> id < objects, id -> id + parts).forEach(picked::set);
        return new Pick(picked, true, "this is part " + text + "; the run holds if all " + parts + " parts do");
    }

    private Pick draw(String text, int objects) {
        Matcher fields = SHARE.matcher(text);
        double share = fields.matches()
                ? Double.parseDouble(fields.group(1)) / (fields.group(2).isEmpty() ? 1 : 100)
                : 0;
        if (share <= 0 || share > 1) {
            throw CommandException.badUsage(
                    "--sample takes a share above 0 and up to 1, such as 0.01 or 1%, not '" + text + "'");
        }
        long drawn = Objects.requireNonNullElseGet(seed, new SecureRandom()::nextLong);
        List<Integer> ids = new ArrayList<>(IntStream.range(0, objects).boxed().toList());
        Collections.shuffle(ids, new SplittableRandom(drawn));
        int count = (int) Math.ceil(share * objects);
        var picked = new BitSet();
        ids.subList(0, count).forEach(picked::set);
        int many = Math.max(2, objects / 100);
        return new Pick(
                picked,
                false,
                String.format(
                        Locale.ROOT,
                        "the seed %d drew %,d; such a sample misses a fault in one object with a chance of %.3g%%, and faults in %,d with one of %.3g%%",
                        drawn,
                        count,
                        100 * chanceOfMissing(1, count, objects),
                        many,
                        100 * chanceOfMissing(many, count, objects)));
    }

    private static double chanceOfMissing(int faulty, int drawn, int objects) {
        return IntStream.range(0, drawn)
                .mapToDouble(i -> Math.max(0, objects - faulty - i) / (double) (objects - i))
                .reduce(1, (a, b) -> a * b);
    }
}
