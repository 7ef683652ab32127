package idem.examples.scenarios;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;

/**
 * Values {@code portfolios} portfolios of {@code instruments} instruments each, on {@code days} days. Every day, each of
 * {@code markets} markets draws the instruments' prices on {@code paths} paths, and the portfolios of that market read
 * them all. The next day's prices depend on the sum of their worst values, which is published.
 */
public final class Scenarios implements Program {
    /** The prices of all the instruments on the first path, then on the second, and so on. */
    public record Scenario(int paths, double[] prices) {}

    public interface Market {
        Future<Scenario> draw(long seed);
    }

    public interface Portfolio {
        Future<Double> worstValue(Future<Scenario> scenario);
    }

    public interface Desk {
        void run(int days);
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "markets", "portfolios", "instruments", "paths", "days");
        int instruments = sizes.get("instruments", 1, 100);
        Market[] markets = new Market[sizes.get("markets", 1, 2)];
        for (int i = 0; i < markets.length; i++) {
            markets[i] = wiring.create(
                    "market-" + i, Market.class, new RandomMarket(sizes.get("paths", 1, 10), instruments));
        }
        Portfolio[] portfolios = new Portfolio[sizes.get("portfolios", 1, 20)];
        for (int i = 0; i < portfolios.length; i++) {
            portfolios[i] = wiring.create("portfolio-" + i, Portfolio.class, new Holdings(noise(-1 - i, instruments)));
        }
        wiring.create("desk", Desk.class, new DailyDesk(markets, portfolios, wiring.publisher("day-*.txt")))
                .run(sizes.get("days", 1, 5));
    }

    private static double[] noise(long seed, int length) {
        double[] values = new double[length];
        long stream = Scramble.mix(seed);
        for (int i = 0; i < length; i++) {
            values[i] = (double) (Scramble.mix(stream + i) >>> 11) * 0x1p-53;
        }
        return values;
    }

    private record RandomMarket(int paths, int instruments) implements Market {
        @Override
        public Future<Scenario> draw(long seed) {
            return Future.of(new Scenario(paths, noise(seed, Math.multiplyExact(paths, instruments))));
        }
    }

    private static final class Holdings implements Portfolio {
        private static final double TURNOVER = 0.01;

        private final double[] amounts;

        Holdings(double[] amounts) {
            this.amounts = amounts;
        }

        /** It only reads the scenario, so the portfolios on a node share one. */
        @Override
        public Future<Double> worstValue(Future<Scenario> future) {
            Scenario scenario = future.get();
            double worst = Double.POSITIVE_INFINITY;
            for (int path = 0; path < scenario.paths(); path++) {
                worst = Math.min(worst, valueAt(scenario.prices(), path * amounts.length));
            }
            for (int i = 0; i < amounts.length; i++) {
                amounts[i] += TURNOVER * (scenario.prices()[i] - amounts[i]);
            }
            return Future.of(worst);
        }

        private double valueAt(double[] prices, int start) {
            double value = 0;
            for (int i = 0; i < amounts.length; i++) {
                value += amounts[i] * prices[start + i];
            }
            return value;
        }
    }

    private record DailyDesk(Market[] markets, Portfolio[] portfolios, Publisher results) implements Desk {
        @Override
        public void run(int days) {
            double total = 0;
            for (int day = 1; day <= days; day++) {
                List<Future<Scenario>> scenarios = new ArrayList<>();
                for (Market market : markets) {
                    scenarios.add(market.draw(Double.doubleToLongBits(total) + scenarios.size()));
                }
                List<Future<Double>> values = new ArrayList<>();
                for (Portfolio portfolio : portfolios) {
                    values.add(portfolio.worstValue(scenarios.get(values.size() % scenarios.size())));
                }
                total = 0;
                for (Future<Double> value : values) {
                    total += value.get();
                }
                results.publish(String.format("day-%06d.txt", day), total + "\n");
            }
        }
    }
}
