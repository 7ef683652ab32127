package idem.cli.program;

import idem.api.Program;
import idem.examples.auction.Auction;
import idem.examples.braid.Braid;
import idem.examples.catloss.CatLoss;
import idem.examples.catloss.EagerCatLoss;
import idem.examples.catloss.LanesCatLoss;
import idem.examples.deals.Deals;
import idem.examples.fanout.Fanout;
import idem.examples.firehose.Firehose;
import idem.examples.hello.Hello;
import idem.examples.premium.Premium;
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
import idem.verifier.MemoryInput;
import idem.workloads.DealBook;
import idem.workloads.Generator;
import idem.workloads.Size;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The bundled programs. As an iterable it gives their names, which are those of their classes in lower case. */
final class Examples implements Iterable<String> {
    private static final List<Class<? extends Program>> PROGRAMS = List.of(
            Hello.class,
            Premium.class,
            CatLoss.class,
            EagerCatLoss.class,
            LanesCatLoss.class,
            Oasis.class,
            Rollup.class,
            Deals.class,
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

    /** Returns what a program reads if it is given no input. */
    static MemoryInput defaultInput(String name) {
        if (name.equals(nameOf(Deals.class))) {
            return new MemoryInput(DealBook.small(1).files());
        }
        return named(name).isPresent() && name.endsWith("catloss")
                ? new MemoryInput(Generator.inMemory(Size.SMALL, 1))
                : MemoryInput.EMPTY;
    }

    @Override
    public Iterator<String> iterator() {
        return PROGRAMS.stream().map(Examples::nameOf).iterator();
    }

    private static String nameOf(Class<?> program) {
        return program.getSimpleName().toLowerCase(Locale.ROOT);
    }
}
