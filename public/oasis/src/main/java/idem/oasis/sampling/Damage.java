package idem.oasis.sampling;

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

    private final double[] probabilities;
    private final double[] intensityBounds;

    /** Empty if every sample is drawn from {@link #overall}. */
    private final DamageCdf[] byIntensity;

    /** Takes the probability of each of some intensities. */
    Damage(Exposure exposure, int[] intensities, double[] chances, Portfolio portfolio, Sampling sampling) {
        List<DamageBin> bins = portfolio.bins();
        boolean apart = sampling.samples() > 0 && !sampling.folded() && intensities.length > 1;
        byIntensity = new DamageCdf[apart ? intensities.length : 0];
        intensityBounds = new double[byIntensity.length];
        probabilities = new double[bins.size()];
        double chanceSoFar = 0;
        for (int i = 0; i < intensities.length; i++) {
            double[] given = new double[bins.size()];
            for (int part = 0; part < exposure.curves().length; part++) {
                portfolio.curves().get(exposure.curves()[part]).addTo(given, intensities[i], exposure.weights()[part]);
            }
            for (int bin = 0; bin < given.length; bin++) {
                given[bin] = sampling.round(given[bin]);
                probabilities[bin] += sampling.round(given[bin] * chances[i]);
            }
            if (apart) {
                byIntensity[i] = new DamageCdf(given, bins, sampling);
                chanceSoFar += chances[i];
                intensityBounds[i] = sampling.round(chanceSoFar);
            }
        }
        overall = new DamageCdf(probabilities, bins, sampling);
        unit = overall.worstBin().unit();
        largest = overall.worstBin().to();
        mean = overall.moment(1);
    }

    /** {@return the damage to a kind of item that this one's damage bins drive, as intensities drive others} */
    Damage passOn(Exposure dependent, Portfolio portfolio, Sampling sampling) {
        int[] binIds = new int[probabilities.length];
        double[] chances = new double[probabilities.length];
        for (int bin = 0; bin < binIds.length; bin++) {
            binIds[bin] = portfolio.bins().get(bin).id();
            chances[bin] = sampling.round(probabilities[bin]);
        }
        return new Damage(dependent, binIds, chances, portfolio, sampling);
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
}
