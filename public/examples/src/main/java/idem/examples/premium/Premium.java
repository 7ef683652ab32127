package idem.examples.premium;

import idem.api.Program;
import idem.api.Wiring;
import idem.api.data.Deferred;
import idem.api.data.Pipeline;
import java.util.List;
import java.util.SplittableRandom;

public final class Premium implements Program {
    @Override
    public void wire(Wiring wiring) {
        int deductible = wiring.setting("deductible", 0);
        Pipeline data = Pipeline.of(wiring);
        Deferred<List<Double>> losses =
                data.range(0, 10_000).map(Premium::worstLoss).toList();
        data.publish(results -> results.publish("premium.txt", price(losses.get(), deductible)), "premium.txt");
    }

    static double worstLoss(long year) {
        var storms = new SplittableRandom(year).doubles(20_000);
        return storms.map(u -> 1 / Math.sqrt(1 - u)).max().orElseThrow();
    }

    static String price(List<Double> losses, int deductible) {
        var paid = losses.stream().mapToDouble(loss -> Math.max(loss - deductible, 0));
        return paid.average().orElseThrow() + "\n";
    }
}
