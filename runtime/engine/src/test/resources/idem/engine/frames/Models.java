package programs;

import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.log;
import static java.lang.StrictMath.pow;
import static java.lang.StrictMath.sin;

import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;

/** Loops as a modeller would write them. Each public method of an int does about that many steps. */
public class Models implements idem.api.Program {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    private final double[] probabilities = table(1, 1000, 0.05);
    private final double[] exposures = table(2, 1000, 1e6);
    private final double[] quantiles = table(3, 257, 1);
    private final double[] outputs = new double[1000];
    private final Site[] sites = new Site[1000];
    private final double[][] transitions = {{0.9, 0.97, 1}, {0.1, 0.9, 1}, {0.02, 0.2, 1}};
    private long seed = 1;

    record Site(double x, double y, double value) {}

    static final class Xoshiro {
        private long a, b, c, d;

        Xoshiro(long seed) {
            a = mix(seed);
            b = mix(a);
            c = mix(b);
            d = mix(c);
        }

        double next() {
            long result = Long.rotateLeft(a + d, 23) + a, t = b << 17;
            c ^= a;
            d ^= b;
            b ^= c;
            a ^= d;
            c ^= t;
            d = Long.rotateLeft(d, 45);
            return (result >>> 11) * 0x1p-53;
        }
    }

    public Models() {
        Arrays.sort(quantiles);
        for (int i = 0; i < sites.length; i++) sites[i] = new Site(uniform(i), uniform(-i), exposures[i]);
    }

    @Override
    public void wire(idem.api.Wiring wiring) {
        damage(0); damagesOf100(0); damagesOf10000(0); european(0); asian(0); barrier(0); compoundPoisson(0); pareto(0);
        credit(0); circle(0); interpolation(0); binarySearch(0); histogram(0); windField(0); floats(0); gaussian(0);
        markov(0); queue(0); rejection(0); ruin(0); axpy(0); dot(0); lanes(0); aggregate(0); copula(0);
        heston(0); basket(0); bootstrap(0); annuity(0); reliability(0); metropolis(0); ziggurat(0); zigguratPaths(0); zigguratLanes(0);
    }

    static long mix(long x) {
        long z = x + GOLDEN;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }

    static double uniform(long x) {
        return (mix(x) >>> 11) * 0x1p-53;
    }

    static double normal(double u, double v) {
        return Math.sqrt(-2 * log(1 - u)) * cos(2 * Math.PI * v);
    }

    static double[] table(long stream, int length, double scale) {
        double[] table = new double[length];
        for (int i = 0; i < length; i++) table[i] = scale * uniform(mix(stream) + i);
        return table;
    }

    private long stream() {
        return mix(seed++);
    }

    static double sample(double stress, long draw) {
        double t = stress * (0.5 + uniform(draw));
        return (t * t) / (1 + t * t);
    }

    static double meanDamage(double stress, long stream, int samples) {
        double sum = 0;
        for (int s = 0; s < samples; s++) sum += sample(stress, stream + s);
        return sum / samples;
    }

    public double damage(int n) {
        double total = 0;
        for (int done = 0; done < n; done += 10_000) total += meanDamage(0.7, Long.parseLong("" + stream()), 10_000);
        return total;
    }

    private double damages(int n, int samples) {
        for (int done = 0; done < n; done += 96 * samples) {
            long stream = stream();
            for (int i = 0; i < 96; i++) outputs[i] = meanDamage(quantiles[i], mix(stream + i), samples);
        }
        return outputs[5];
    }

    public double damagesOf100(int n) {
        return damages(n, 100);
    }

    public double damagesOf10000(int n) {
        return damages(n, 10_000);
    }

    public double european(int n) {
        var random = new SplittableRandom(stream());
        double sum = 0, squares = 0;
        for (int i = 0; i < n; i++) {
            double payoff = Math.max(100 * exp(0.01 + 0.2 * normal(random.nextDouble(), random.nextDouble())) - 105, 0);
            sum += payoff;
            squares += payoff * payoff;
        }
        return sum + squares;
    }

    public double asian(int n) {
        var random = new SplittableRandom(stream());
        double total = 0;
        for (int path = 0; path < n / 12; path++) {
            double price = 100, sum = 0;
            for (int month = 1; month <= 12; month++) {
                price *= exp(0.001 + 0.06 * normal(random.nextDouble(), random.nextDouble()));
                sum += price;
            }
            total += Math.max(sum / 12 - 100, 0);
        }
        return total;
    }

    public double barrier(int n) {
        var random = new Xoshiro(stream());
        double total = 0;
        for (int path = 0; path < n / 200; path++) {
            double price = 100;
            boolean alive = true;
            for (int day = 0; day < 252 && alive; day++) {
                price *= exp(0.0125 * normal(random.next(), random.next()));
                if (price > 120) alive = false;
            }
            if (alive) total += Math.max(price - 100, 0);
        }
        return total;
    }

    public double compoundPoisson(int n) {
        long stream = stream();
        double total = 0;
        for (int year = 0; year < n / 3; year++) {
            var random = new SplittableRandom(stream + year);
            int claims = 0;
            for (double product = random.nextDouble(); product > exp(-3); product *= random.nextDouble()) claims++;
            double loss = 0;
            for (int claim = 0; claim < claims; claim++) {
                loss += Math.min(exp(10 + 1.5 * normal(random.nextDouble(), random.nextDouble())), 1e6);
            }
            total += Math.max(loss - 2e5, 0);
        }
        return total;
    }

    public double aggregate(int n) {
        var random = new Xoshiro(stream());
        double[] years = new double[n / 5];
        for (int year = 0; year < years.length; year++) {
            int claims = -1;
            double product = 1;
            do {
                claims++;
                product *= random.next();
            } while (product > exp(-5));
            for (int claim = 0; claim < claims; claim++) years[year] += exp(10 + 1.5 * normal(random.next(), random.next()));
        }
        return years.length == 0 ? 0 : years[years.length - 1];
    }

    public double copula(int n) {
        var random = new SplittableRandom(stream());
        double[] draws = new double[transitions.length];
        double total = 0;
        for (int path = 0; path < n / 3; path++) {
            for (int k = 0; k < draws.length; k++) draws[k] = normal(random.nextDouble(), random.nextDouble());
            double basket = 0;
            for (int asset = 0; asset < draws.length; asset++) {
                double shock = 0;
                for (int k = 0; k <= asset; k++) shock += transitions[asset][k] * draws[k];
                basket += exp(0.2 * shock);
            }
            total += Math.max(basket - 3, 0);
        }
        return total;
    }

    public double pareto(int n) {
        var random = new Random(stream());
        double total = 0;
        for (int i = 0; i < n; i++) {
            double loss = 1000 * pow(1 - random.nextDouble(), -1 / 1.8);
            if (loss > 2000) total += Math.min(loss - 2000, 50_000);
        }
        return total;
    }

    public double credit(int n) {
        long stream = stream();
        double worst = 0;
        for (int scenario = 0; scenario < n / 1000; scenario++) {
            double factor = 2 * uniform(stream - scenario), loss = 0;
            for (int j = 0; j < exposures.length; j++) {
                if (uniform(stream + scenario * 1000L + j) < probabilities[j] * factor) loss += 0.45 * exposures[j];
            }
            worst = Math.max(worst, loss);
        }
        return worst;
    }

    public double circle(int n) {
        long state = stream();
        int hits = 0;
        for (int i = 0; i < n; i++) {
            state = state * 6364136223846793005L + 1442695040888963407L;
            double x = (state >>> 11) / 9007199254740992.0;
            state = state * 6364136223846793005L + 1442695040888963407L;
            double y = (state >>> 11) / 9007199254740992.0;
            if (x * x + y * y <= 1) hits++;
        }
        return hits;
    }

    public double interpolation(int n) {
        long stream = stream();
        double total = 0;
        for (int i = 0; i < n; i++) {
            double place = uniform(stream + i) * (quantiles.length - 1);
            int bin = (int) place;
            total += quantiles[bin] + (place - bin) * (quantiles[bin + 1] - quantiles[bin]);
        }
        return total;
    }

    public double binarySearch(int n) {
        long stream = stream();
        double total = 0;
        for (int i = 0; i < n; i++) {
            int found = Arrays.binarySearch(quantiles, uniform(stream + i));
            total += exposures[found < 0 ? -found - 1 : found];
        }
        return total;
    }

    public double histogram(int n) {
        var random = new Xoshiro(stream());
        int[] bins = new int[100];
        for (int i = 0; i < n; i++) bins[Math.min((int) (-10 * log(1 - random.next())), 99)]++;
        return bins[7];
    }

    public double windField(int n) {
        double total = 0;
        for (int storm = 0; storm < n / 1000; storm++) {
            double x = uniform(stream()), y = uniform(stream());
            for (Site site : sites) {
                double distance = Math.sqrt(pow(site.x() - x, 2) + pow(site.y() - y, 2));
                double wind = 70 * exp(-3 * distance) * (1 + 0.1 * sin(20 * distance));
                total += site.value() / (1 + exp(-(wind - 50) / 5));
            }
        }
        return total;
    }

    public double floats(int n) {
        int stream = (int) stream();
        float total = 0;
        for (int i = 0; i < n; i++) {
            int h = (stream + i) * 0x9E3779B9;
            h = (h ^ h >>> 16) * 0x85EBCA6B;
            float u = ((h ^ h >>> 13) >>> 8) / 16777216f;
            total += u < 0.3f ? 0 : u * u * (3 - 2 * u);
        }
        return total;
    }

    public double ziggurat(int n) {
        var random = new SplittableRandom(stream());
        double total = 0;
        for (int i = 0; i < n; i++) total += Math.max(100 * exp(0.2 * random.nextGaussian()) - 105, 0);
        return total;
    }

    public double zigguratPaths(int n) {
        long seed = stream();
        double total = 0;
        for (int path = 0; path < n / 100; path++) {
            var random = new SplittableRandom(seed + path);
            double price = 100;
            for (int day = 0; day < 100; day++) price *= exp(0.01 * random.nextGaussian());
            total += price;
        }
        return total;
    }

    public double zigguratLanes(int n) {
        long seed = stream();
        double total = 0;
        for (int i = 0; i < n; i++) total += Math.max(100 * exp(0.2 * new SplittableRandom(seed + i).nextGaussian()) - 105, 0);
        return total;
    }

    public double gaussian(int n) {
        var random = new Random(stream());
        double total = 0;
        for (int i = 0; i < n; i++) total += Math.max(100 * exp(0.2 * random.nextGaussian()) - 105, 0);
        return total;
    }

    public double markov(int n) {
        var random = new SplittableRandom(stream());
        long defaults = 0;
        for (int path = 0; path < n / 20; path++) {
            int rating = 0;
            for (int year = 0; year < 20; year++) {
                double u = random.nextDouble();
                int next = 0;
                while (u > transitions[rating][next]) next++;
                rating = next;
            }
            if (rating == 2) defaults++;
        }
        return defaults;
    }

    public double queue(int n) {
        var random = new SplittableRandom(stream());
        double wait = 0, total = 0;
        for (int i = 0; i < n; i++) {
            wait = Math.max(0, wait - 0.8 * log(1 - random.nextDouble()) + log(1 - random.nextDouble()));
            total += wait;
        }
        return total;
    }

    public double rejection(int n) {
        var random = new Xoshiro(stream());
        double total = 0;
        for (int i = 0; i < n; i++) {
            double x, y, radius;
            do {
                x = 2 * random.next() - 1;
                y = 2 * random.next() - 1;
                radius = x * x + y * y;
            } while (radius >= 1 || radius == 0);
            total += exp(0.3 * x * Math.sqrt(-2 * log(radius) / radius));
        }
        return total;
    }

    public double ruin(int n) {
        var random = new SplittableRandom(stream());
        int ruined = 0;
        for (int path = 0; path < n / 20; path++) {
            double reserve = 5;
            for (int year = 0; year < 10; year++) {
                reserve += 2.4;
                for (double p = random.nextDouble(); p > 0.135; p *= random.nextDouble()) reserve += log(1 - random.nextDouble());
                if (reserve < 0) {
                    ruined++;
                    break;
                }
            }
        }
        return ruined;
    }

    public double heston(int n) {
        var random = new SplittableRandom(stream());
        double dt = 1.0 / 250, rho = -0.7, payoffs = 0;
        for (int path = 0; path < n / 250; path++) {
            double price = 100, variance = 0.04;
            for (int day = 0; day < 250; day++) {
                double z1 = normal(random.nextDouble(), random.nextDouble());
                double z2 = rho * z1 + Math.sqrt(1 - rho * rho) * normal(random.nextDouble(), random.nextDouble());
                double positive = Math.max(variance, 0);
                price *= exp((0.03 - positive / 2) * dt + Math.sqrt(positive * dt) * z1);
                variance += 1.5 * (0.04 - positive) * dt + 0.3 * Math.sqrt(positive * dt) * z2;
            }
            payoffs += Math.max(price - 100, 0);
        }
        return payoffs;
    }

    public double basket(int n) {
        double[][] cholesky = {{1}, {0.5, 0.866}, {0.3, 0.2, 0.933}, {0.1, 0.4, 0.2, 0.889}};
        double[] weights = {40, 30, 20, 10}, shocks = new double[4];
        var random = new SplittableRandom(stream());
        double payoffs = 0;
        for (int path = 0; path < n / 4; path++) {
            for (int i = 0; i < shocks.length; i++) shocks[i] = normal(random.nextDouble(), random.nextDouble());
            double value = 0;
            for (int i = 0; i < weights.length; i++) {
                double z = 0;
                for (int j = 0; j <= i; j++) z += cholesky[i][j] * shocks[j];
                value += weights[i] * exp(0.01 + 0.2 * z);
            }
            payoffs += Math.max(value - 100, 0);
        }
        return payoffs;
    }

    public double bootstrap(int n) {
        var random = new SplittableRandom(stream());
        double[] means = new double[n / exposures.length + 1];
        for (int b = 0; b < means.length; b++) {
            double sum = 0;
            for (int i = 0; i < exposures.length; i++) sum += exposures[random.nextInt(exposures.length)];
            means[b] = sum / exposures.length;
        }
        Arrays.sort(means);
        return means[means.length * 95 / 100];
    }

    public double annuity(int n) {
        var random = new SplittableRandom(stream());
        double total = 0;
        for (int life = 0; life < n / 20; life++) {
            double discount = 1, value = 0;
            for (int age = 65; age < 120; age++) {
                double mortality = 1 - exp(-0.00003 * pow(1.1, age));
                if (random.nextDouble() < mortality) break;
                discount /= 1.03;
                value += 1000 * discount;
            }
            total += value;
        }
        return total;
    }

    static double weibull(double scale, double shape, double u) {
        return scale * pow(-log(1 - u), 1 / shape);
    }

    public double reliability(int n) {
        var random = new Random(stream());
        double sum = 0, squares = 0;
        int early = 0;
        for (int trial = 0; trial < n / 3; trial++) {
            double pump = weibull(900, 1.5, random.nextDouble());
            double spare = weibull(700, 1.2, random.nextDouble());
            double valve = -2000 * log(1 - random.nextDouble());
            double life = Math.min(Math.max(pump, spare), valve);
            sum += life;
            squares += life * life;
            if (life < 100) early++;
        }
        return sum + Math.sqrt(squares) + early;
    }

    static double logDensity(double x) {
        return -x * x * x * x / 4 + x * x;
    }

    public double metropolis(int n) {
        var random = new SplittableRandom(stream());
        double x = 0, squares = 0;
        for (int step = 0; step < n; step++) {
            double proposal = x + 2 * (random.nextDouble() - 0.5);
            if (log(random.nextDouble()) < logDensity(proposal) - logDensity(x)) x = proposal;
            squares += x * x;
        }
        return squares;
    }

    public double axpy(int n) {
        for (int done = 0; done < n; done += 1000) {
            double factor = uniform(stream());
            for (int i = 0; i < outputs.length; i++) outputs[i] = factor * exposures[i] + probabilities[i];
        }
        return outputs[3];
    }

    public double dot(int n) {
        for (int done = 0; done < n; done += 1000) {
            probabilities[0] = uniform(stream());
            double sum = 0;
            for (int i = 0; i < exposures.length; i++) sum += exposures[i] * probabilities[i];
            outputs[0] = sum;
        }
        return outputs[0];
    }

    public double lanes(int n) {
        double[] sums = new double[96], stresses = quantiles;
        for (int done = 0; done < n; done += sums.length) {
            long stream = stream();
            idem.api.Lanes.forEach(sums.length, lane -> sums[lane] += sample(stresses[lane], stream + lane));
        }
        return sums[3];
    }
}
