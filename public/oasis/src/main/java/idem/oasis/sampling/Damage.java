package idem.oasis.sampling;

import idem.oasis.model.Curve;
import idem.oasis.model.DamageBin;
import idem.oasis.model.Exposure;
import idem.oasis.model.Portfolio;
import java.util.List;

/** What one event can do to one kind of item. */
final class Damage {
    final DamageBin.Unit unit;
    final double mean;
    final double largest;

    /** Over all the intensities. */
    final DamageCdf overall;

    private final double[] intensityBounds;

    /** Empty if every sample is drawn from {@link #overall}. */
    private final DamageCdf[] byIntensity;

    /** Takes the probability of each of some intensities. */
    Damage(Exposure exposure, int[] intensities, double[] chances, Portfolio portfolio, Sampling sampling) {
        List<DamageBin> bins = portfolio.bins();
        boolean apart = sampling.samples() > 0 && !sampling.folded() && intensities.length > 1;
        byIntensity = new DamageCdf[apart ? intensities.length : 0];
        intensityBounds = new double[byIntensity.length];
        double[] probabilities = new double[bins.size()];
        double chanceSoFar = 0;
        double exactMean = 0;
        for (int i = 0; i < intensities.length; i++) {
            double[] given = blend(exposure, intensities[i], portfolio, sampling);
            double meanGiven = 0;
            for (int bin = 0; bin < given.length; bin++) {
                probabilities[bin] += sampling.round(given[bin] * chances[i]);
                meanGiven += given[bin] * bins.get(bin).mean();
            }
            exactMean += meanGiven * chances[i];
            if (apart) {
                byIntensity[i] = new DamageCdf(given, bins, sampling);
                chanceSoFar += chances[i];
                intensityBounds[i] = sampling.round(chanceSoFar);
            }
        }
        overall = new DamageCdf(probabilities, bins, sampling);
        unit = overall.worstBin().unit();
        largest = overall.worstBin().to();
        mean = sampling.singlePrecision() ? overall.moment(1) : exactMean;
    }

    /** {@return the damage to a kind of item that this one's damage bins drive, as intensities drive others} */
    Damage passOn(Exposure dependent, Portfolio portfolio, Sampling sampling) {
        int[] binIds = new int[portfolio.bins().size()];
        for (int bin = 0; bin < binIds.length; bin++) {
            binIds[bin] = portfolio.bins().get(bin).id();
        }
        return new Damage(dependent, binIds, overall.probabilities(), portfolio, sampling);
    }

    boolean dependsOnIntensity() {
        return byIntensity.length > 0;
    }

    /** {@return the distribution at the intensity that a number from 0 to 1 stands for} */
    DamageCdf atHazard(double uniform) {
        int intensity = 0;
        while (intensity < byIntensity.length - 1 && intensityBounds[intensity] <= uniform) {
            intensity++;
        }
        return byIntensity[intensity];
    }

    DamageCdf atSourceBin(int bin) {
        return byIntensity[bin];
    }

    private static double[] blend(Exposure exposure, int intensity, Portfolio portfolio, Sampling sampling) {
        double[] sums = new double[portfolio.bins().size()];
        double total = 0;
        for (int part = 0; part < exposure.curves().length; part++) {
            Curve curve = portfolio.curves().get(exposure.curves()[part]);
            double weight = exposure.weights()[part];
            total += weight;
            for (int bin = 0; bin < sums.length; bin++) {
                sums[bin] = sampling.round(sums[bin] + curve.probability(intensity, bin) * weight);
            }
        }
        for (int bin = 0; bin < sums.length; bin++) {
            sums[bin] = sampling.round(sums[bin] / total);
        }
        return sums;
    }
}
