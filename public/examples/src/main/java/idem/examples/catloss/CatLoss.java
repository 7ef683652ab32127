package idem.examples.catloss;

import idem.api.InputFile;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Sender;
import idem.api.Wiring;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/** Reads the portfolio, and wires one object for each peril, region, policy and book. */
public final class CatLoss implements Program {
    @Override
    public void wire(Wiring wiring) {
        Settings settings = Settings.read(wiring.input());
        Lookahead lookahead = Lookahead.suitedTo(settings);
        wire(
                wiring,
                settings,
                lookahead,
                (sampler, claimant) -> lookahead.lag() == 0
                        ? new BatchingPolicy(sampler, claimant)
                        : new LaggingPolicy(sampler, claimant, lookahead, false));
    }

    static void wire(
            Wiring wiring, Settings settings, Lookahead lookahead, BiFunction<Sampler, Claimant, Policy> newPolicy) {
        InputFile events = wiring.input().file("events.csv");
        wiring.validate(() -> Events.check(events, settings));
        List<Treaty> treaties = Treaty.read(wiring.input());
        List<Cover> covers = Cover.read(wiring.input(), settings, treaties.size());

        // The order of declaration breaks ties between equal keys: the catalogue goes first, and policies by their ids.
        Catalogue catalogue = wiring.declare("catalogue", Catalogue.class);
        Peril[] perils = new Peril[settings.perils()];
        for (int id = 0; id < perils.length; id++) {
            perils[id] = wiring.declare("peril-" + id, Peril.class);
        }
        Policy[] policies = new Policy[covers.size()];
        Region[] regions = createRegions(wiring, settings, covers, policies);
        Book[] books = new Book[treaties.size()];
        Sender[] bookSenders = new Sender[books.length];
        for (int id = 0; id < books.length; id++) {
            books[id] = wiring.declare("book-" + id, Book.class);
            bookSenders[id] = wiring.sender(books[id]);
        }
        Publisher results = wiring.publisher("period-*.csv", "books.csv", "summary.csv");
        Group group = wiring.create(
                "group", Group.class, new PublishingGroup(settings, wiring.sender(catalogue), bookSenders, results));

        // The events are sent to the cluster as soon as an object has them, so all that takes long comes after this.
        wiring.define(catalogue, new EventCatalogue(settings, lookahead, events, perils, regions, books, group));
        for (int id = 0; id < books.length; id++) {
            wiring.define(books[id], new TreatyBook(settings, treaties.get(id), group));
        }
        for (int id = 0; id < policies.length; id++) {
            Cover cover = covers.get(id);
            var sampler = new Sampler(settings.seed(), id, cover.fragility(), settings.samples());
            var claimant = new Claimant(sampler, cover, books[cover.book()]);
            wiring.define(policies[id], newPolicy.apply(sampler, claimant));
        }
        for (Peril peril : perils) {
            wiring.define(peril, new CoastalPeril(regions));
        }
        catalogue.run();
    }

    /** Creates the regions, and declares each one's policies right after it, into {@code policies}. */
    private static Region[] createRegions(Wiring wiring, Settings settings, List<Cover> covers, Policy[] policies) {
        double[] positions = new double[covers.size()];
        Region[] regions = new Region[settings.regions()];
        int next = 0;
        for (int id = 0; id < regions.length; id++) {
            regions[id] = wiring.declare("region-" + id, Region.class);
            int first = next;
            for (; next < policies.length && covers.get(next).position() < id + 1; next++) {
                positions[next] = covers.get(next).position();
                policies[next] = wiring.declare("policy-" + next, Policy.class);
            }
            wiring.define(
                    regions[id],
                    new CoastalRegion(
                            Arrays.copyOfRange(policies, first, next), Arrays.copyOfRange(positions, first, next)));
        }
        return regions;
    }
}
