package idem.examples.braid;

import idem.api.Future;
import idem.api.Program;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;

/** Draws sources and mergers from {@code seed}. A conductor starts their rounds, each with futures from an oracle. */
public final class Braid implements Program {
    interface Oracle {
        Future<Long> foretell(long number);
    }

    interface Conductor {
        void conduct();
    }

    record Scrambling() implements Oracle {
        @Override
        public Future<Long> foretell(long number) {
            return Future.of(Scramble.mix(number, 2000));
        }
    }

    record Hasty(Pattern pattern, Oracle oracle, List<Source> sources, List<Merger> mergers) implements Conductor {
        @Override
        public void conduct() {
            for (Merger merger : mergers) {
                merger.finish(Long.MAX_VALUE);
                merger.close();
            }
            Future<Long> early = oracle.foretell(-1);
            for (int round = 0; round < pattern.rounds(); round++) {
                Future<Long> late = oracle.foretell(round % 2 == 0 ? round : early.get());
                for (Source source : sources) {
                    source.play(round, early, late);
                }
                early = late;
            }
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Pattern pattern = Pattern.of(new Sizes(wiring.input(), "seed").getLong("seed", 0, 1));
        Drain drain = wiring.declare("drain", Drain.class);
        List<Merger> mergers = new ArrayList<>();
        List<Sender> senders = new ArrayList<>();
        for (String name : List.of("left", "right")) {
            var merger = new Merger.Restless(pattern, name, wiring.publisher(name + "-*"), drain);
            mergers.add(wiring.create(name, Merger.class, merger));
            senders.add(wiring.sender(mergers.getLast()));
        }
        wiring.define(drain, new Drain.Choosy(senders, wiring.publisher("drain")));
        List<Source> sources = new ArrayList<>();
        for (int id = 0; id < pattern.sources(); id++) {
            sources.add(wiring.create("source-" + id, Source.class, new Source.Fickle(pattern, id, mergers)));
        }
        Oracle oracle = wiring.create("oracle", Oracle.class, new Scrambling());
        wiring.create("conductor", Conductor.class, new Hasty(pattern, oracle, sources, mergers))
                .conduct();
    }
}
