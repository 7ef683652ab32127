package idem.oasis.sampling;

import idem.oasis.model.DamageBin;
import idem.oasis.model.Exposure;
import idem.oasis.model.Hazard;
import idem.oasis.model.Losses;
import idem.oasis.model.Portfolio;
import idem.oasis.tables.Groups;
import idem.oasis.tables.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Works out the ground-up losses of one event after another, a few columns at a time. */
public final class GroundUp {
    private final Portfolio portfolio;
    private final Sampling sampling;
    private final Losses losses;
    private final Copula damageNumbers;
    private final Copula hazardNumbers;
    private final int maxDepth;
    private final BitSet struck = new BitSet();
    private final Slots exposures;
    private final List<Damage> damages = new ArrayList<>();

    /** By cell: its first row in the event's hazard. */
    private final int[] hazardRows;

    /** By item: its row in {@link #losses}. */
    private final int[] rowOf;

    // These are by row.
    private final int[] damageOf;
    private final int[] damageNumbersAt;
    private final int[] hazardNumbersAt;
    private final int[] depths;

    /** The damage bin of each row and column, if any item depends on another. */
    private int[] sampledBins = new int[0];

    public GroundUp(Portfolio portfolio, Sampling sampling, int width) {
        this.portfolio = portfolio;
        this.sampling = sampling;
        losses = new Losses(width);
        damageNumbers =
                new Copula(portfolio.damageStreams(), Copula.Seeding.DAMAGE, sampling.correlated(), sampling, width);
        hazardNumbers = new Copula(portfolio.hazardStreams(), Copula.Seeding.HAZARD, true, sampling, width);
        maxDepth = portfolio.exposures().getLast().depth();
        exposures = new Slots(portfolio.exposures().size());
        hazardRows = new int[portfolio.cellIds().length];
        int items = portfolio.itemIds().length;
        rowOf = new int[items];
        damageOf = new int[items];
        damageNumbersAt = new int[items];
        hazardNumbersAt = new int[items];
        depths = new int[items];
    }

    /** {@return the losses, whose rows {@link #begin} chooses, and whose values {@link #compute} fills} */
    public Losses losses() {
        return losses;
    }

    public void begin(Hazard hazard) {
        findItems(hazard);
        exposures.clear();
        damages.clear();
        damageNumbers.clear();
        hazardNumbers.clear();
        int[] items = losses.ids();
        for (int row = 0; row < losses.rows(); row++) {
            int item = items[row];
            damageOf[row] = damage(portfolio.exposureOf()[item], hazard);
            depths[row] = maxDepth == 0
                    ? 0
                    : portfolio.exposures().get(portfolio.exposureOf()[item]).depth();
            if (sampling.samples() > 0) {
                damageNumbersAt[row] = damageNumbers.enlist(item);
                if (depths[row] == 0 && damages.get(damageOf[row]).dependsOnIntensity()) {
                    hazardNumbersAt[row] = hazardNumbers.enlist(item);
                }
            }
        }
        damageNumbers.seed(hazard.eventId());
        hazardNumbers.seed(hazard.eventId());
        if (maxDepth > 0 && sampledBins.length < losses.values().length) {
            sampledBins = new int[losses.values().length];
        }
    }

    /** Fills in {@code count} of the event's columns, from {@code first} on. The first call must take all the moments. */
    public void compute(int first, int count) {
        int moments = first == 0 ? Math.min(count, Losses.FIRST_SAMPLE) : 0;
        int samples = count - moments;
        if (samples > 0) {
            damageNumbers.draw(first + moments - Losses.FIRST_SAMPLE, samples);
            hazardNumbers.draw(first + moments - Losses.FIRST_SAMPLE, samples);
            for (int depth = 0; depth <= maxDepth; depth++) {
                for (int row = 0; row < losses.rows(); row++) {
                    if (depths[row] == depth) {
                        sample(row, moments, samples);
                    }
                }
            }
        }
        int[] items = losses.ids();
        int[] coverages = portfolio.coverages();
        int start = 0;
        for (int end = 1; end <= losses.rows(); end++) {
            if (end == losses.rows() || coverages[items[end]] != coverages[items[start]]) {
                finishCoverage(start, end, moments, count);
                start = end;
            }
        }
    }

    /** {@return the standard deviation of a row's loss, before its coverage's perils are combined} */
    public double deviation(int row) {
        Damage damage = damages.get(damageOf[row]);
        return Math.sqrt(Math.max(0, damage.overall.moment(2) - damage.mean * damage.mean)) * cost(row);
    }

    public double chanceOfLoss(int row) {
        return damages.get(damageOf[row]).overall.chanceOfLoss();
    }

    private void findItems(Hazard hazard) {
        Groups byCell = portfolio.itemsByCell();
        int[] cells = hazard.cells();
        struck.clear();
        for (int row = 0; row < cells.length; row++) {
            if (row == 0 || cells[row] != cells[row - 1]) {
                hazardRows[cells[row]] = row;
                for (int i = byCell.starts()[cells[row]]; i < byCell.starts()[cells[row] + 1]; i++) {
                    struck.set(byCell.members()[i]);
                }
            }
        }
        losses.resize(struck.cardinality());
        int row = 0;
        for (int item = struck.nextSetBit(0); item >= 0; item = struck.nextSetBit(item + 1)) {
            rowOf[item] = row;
            losses.ids()[row++] = item;
        }
    }

    /** {@return the place in {@link #damages} of a kind of item's, which is worked out if it is new} */
    private int damage(int kind, Hazard hazard) {
        Exposure exposure = portfolio.exposures().get(kind);
        int source = exposure.source() < 0 ? -1 : damage(exposure.source(), hazard);
        int slot = exposures.add(kind);
        if (slot == damages.size()) {
            damages.add(
                    source < 0
                            ? fromHazard(exposure, hazard)
                            : damages.get(source).passOn(exposure, portfolio, sampling));
        }
        return slot;
    }

    private Damage fromHazard(Exposure exposure, Hazard hazard) {
        int start = hazardRows[exposure.cell()];
        int end = start;
        while (end < hazard.cells().length && hazard.cells()[end] == exposure.cell()) {
            end++;
        }
        return new Damage(
                exposure,
                Arrays.copyOfRange(hazard.intensities(), start, end),
                Arrays.copyOfRange(hazard.probabilities(), start, end),
                portfolio,
                sampling);
    }

    private double cost(int row) {
        return damages.get(damageOf[row]).unit.cost(portfolio.values()[losses.ids()[row]]);
    }

    private void sample(int row, int firstColumn, int count) {
        Damage damage = damages.get(damageOf[row]);
        double cost = cost(row);
        double[] values = losses.values();
        double[] numbers = damageNumbers.numbers();
        int at = row * losses.width + firstColumn;
        int from = damageNumbersAt[row];
        if (!damage.dependsOnIntensity()) {
            damage.overall.sample(numbers, from, count, cost, values, sampledBins, at);
            return;
        }
        int sourceAt =
                depths[row] == 0 ? -1 : rowOf[portfolio.sources()[losses.ids()[row]]] * losses.width + firstColumn;
        for (int i = 0; i < count; i++) {
            DamageCdf cdf = sourceAt < 0
                    ? damage.atHazard(hazardNumbers.numbers()[hazardNumbersAt[row] + i])
                    : damage.atSourceBin(sampledBins[sourceAt + i]);
            cdf.sample(numbers, from + i, 1, cost, values, sampledBins, at + i);
        }
    }

    /** Adds the moments of a coverage's rows, combines its perils, and drops the samples that are too small. */
    private void finishCoverage(int start, int end, int moments, int columns) {
        double[] values = losses.values();
        int width = losses.width;
        double value = portfolio.values()[losses.ids()[start]];
        PerilRule rule = sampling.perilRule();
        boolean mayExceed = end - start > 1;
        for (int row = start; row < end; row++) {
            Damage damage = damages.get(damageOf[row]);
            double cost = damage.unit.cost(value);
            mayExceed |= damage.unit != DamageBin.Unit.RATIO || damage.mean > 1;
            if (moments > 0) {
                values[row * width + Losses.MEAN] = sampling.round(damage.mean * cost);
            }
            if (moments > 1) {
                values[row * width + Losses.EXPOSED] = value / (end - start);
                values[row * width + Losses.LARGEST] = sampling.round(damage.largest * cost);
            }
        }
        if (mayExceed && rule != PerilRule.UNCHANGED) {
            for (int column = 0; column < columns; column++) {
                rule.apply(values, start * width + column, end * width, width, value, sampling);
            }
        }
        if (sampling.threshold() > 0) {
            for (int row = start; row < end; row++) {
                for (int at = row * width + moments; at < row * width + columns; at++) {
                    values[at] = values[at] < sampling.threshold() ? 0 : values[at];
                }
            }
        }
    }
}
