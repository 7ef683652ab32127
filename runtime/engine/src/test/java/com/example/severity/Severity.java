package com.example.severity;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import org.apache.commons.math3.distribution.LogNormalDistribution;
import org.apache.commons.math3.random.MersenneTwister;

/** Uses a real library, which is compiled for Java 5 and translates its exceptions' messages. */
public final class Severity implements Program {
    private record Quantile(Publisher results) implements Runnable {
        @Override
        public void run() {
            var losses = new LogNormalDistribution(new MersenneTwister(1), 1, 2);
            results.publish("quantile", Double.toString(losses.inverseCumulativeProbability(0.99)));
        }
    }

    @Override
    public void wire(Wiring wiring) {
        wiring.create("quantile", Runnable.class, new Quantile(wiring.publisher("quantile")))
                .run();
    }
}
