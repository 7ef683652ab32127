package idem.cli.program;

import idem.api.Program;
import idem.examples.auction.Auction;
import idem.examples.braid.Braid;
import idem.examples.catloss.CatLoss;
import idem.examples.catloss.EagerCatLoss;
import idem.examples.catloss.LanesCatLoss;
import idem.examples.fanout.Fanout;
import idem.examples.firehose.Firehose;
import idem.examples.hello.Hello;
import idem.examples.racy.Racy;
import idem.examples.rollup.Rollup;
import idem.examples.scenarios.Scenarios;
import idem.examples.stencil.Stencil;
import idem.examples.tally.Tally;
import idem.examples.tangle.Tangle;
import idem.examples.transpose.Transpose;
import idem.examples.tree.Tree;
import idem.examples.turnover.Turnover;
import idem.examples.turns.Arbiter;
import idem.examples.turns.Rally;
import idem.examples.turns.Ring;
import idem.oasis.Oasis;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The bundled programs. As an iterable it gives their names, which are those of their classes in lower case. */
final class Examples implements Iterable<String> {
    private static final List<Class<? extends Program>> PROGRAMS = List.of(
            Hello.class,
            CatLoss.class,
            EagerCatLoss.class,
            LanesCatLoss.class,
            Oasis.class,
            Rollup.class,
            Fanout.class,
            Tally.class,
            Turnover.class,
            Stencil.class,
            Tree.class,
            Firehose.class,
            Rally.class,
            Ring.class,
            Arbiter.class,
            Auction.class,
            Transpose.class,
            Scenarios.class,
            Tangle.class,
            Braid.class,
            Racy.class);

    static Optional<Class<? extends Program>> named(String name) {
        return PROGRAMS.stream().filter(program -> nameOf(program).equals(name)).findFirst();
    }

    @Override
    public Iterator<String> iterator() {
        return PROGRAMS.stream().map(Examples::nameOf).iterator();
    }

    private static String nameOf(Class<?> program) {
        return program.getSimpleName().toLowerCase(Locale.ROOT);
    }
}
