package idem.api.data;

import idem.api.Wiring;
import idem.api.spi.Holdings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Wires the broadcasts and reports of a wiring's pipelines. Only the wiring can see which of them, and which lists given to {@code from},
 * hold the same array or {@link Deferred}. It tells their objects, which serve all its requests before they do any work.
 */
final class Errands {
    /** The number of all functions of actions, whose changes are caught anyway. */
    private static final int FUNCTIONS = -1;

    private interface Holder {
        /** Hears the numbers of some parts that are held elsewhere too. */
        void share(BitSet parts);
    }

    private static final class Function implements Holder {
        private final Errand errand;
        private final BitSet told = new BitSet();

        Function(Errand errand) {
            this.errand = errand;
        }

        @Override
        public void share(BitSet parts) {
            parts.andNot(told);
            if (!parts.isEmpty()) {
                told.or(parts);
                errand.share(parts);
            }
        }
    }

    /** A list that was given to {@code from}. Each action starts from its own copy, so those don't count as sharing it. */
    private static final class Elements implements Holder {
        private final List<Source> blocks;
        private final List<List<Worker>> readers = new ArrayList<>();
        private final BitSet shared = new BitSet();

        Elements(List<Source> blocks) {
            this.blocks = blocks;
        }

        void readBy(List<Worker> workers) {
            readers.add(workers);
            if (!shared.isEmpty()) {
                tell(List.of(workers));
            }
        }

        @Override
        public void share(BitSet parts) {
            parts.andNot(shared);
            if (!parts.isEmpty()) {
                shared.or(parts);
                tell(readers);
            }
        }

        private void tell(List<List<Worker>> stages) {
            List<Source> marked = Source.Listed.marked(blocks, Holdings.numbered(blocks, shared));
            for (List<Worker> workers : stages) {
                for (int index = 0; index < workers.size(); index++) {
                    List<Object> marks = new ArrayList<>();
                    for (int block = index; block < marked.size(); block += workers.size()) {
                        marks.add(((Source.Listed) marked.get(block)).marks());
                    }
                    workers.get(index).shareSources(marks);
                }
            }
        }
    }

    private final Wiring wiring;
    private final Object holdings = Holdings.none();
    private final List<Holder> holders = new ArrayList<>();

    private Errands(Wiring wiring) {
        this.wiring = wiring;
    }

    static Errands of(Wiring wiring) {
        return (Errands) Holdings.oneForTheWiring(new Errands(wiring));
    }

    Deferred<Object> broadcast(Fn.Source<?> source) {
        Errand errand = wiring.create(Pipeline.uniqueName("broadcast"), Errand.class, new ErrandRunner(null));
        var value = new Closure.Awaited<>(errand.broadcast(source), errand.sharedParts());
        add(new Function(errand), source);
        return value;
    }

    void report(Fn.Report report, String[] patterns) {
        var runner = new ErrandRunner(wiring.publisher(patterns));
        Errand errand = wiring.create(Pipeline.uniqueName("publish"), Errand.class, runner);
        errand.report(report);
        add(new Function(errand), report);
    }

    void noteFunctions(Job.Work work) {
        note(FUNCTIONS, work);
    }

    /** Hears that some workers read the blocks of a list. A second reading that can meet the first counts as another list with the same elements. */
    @SuppressWarnings("ReferenceEquality")
    void noteElements(List<Source> blocks, List<Worker> workers, boolean canMeetAnother) {
        for (Holder holder : holders) {
            if (!canMeetAnother && holder instanceof Elements known && known.blocks == blocks) {
                known.readBy(workers);
                return;
            }
        }
        var elements = new Elements(blocks);
        elements.readBy(workers);
        add(elements, blocks);
    }

    private void add(Holder holder, Object value) {
        holders.add(holder);
        note(holders.size() - 1, value);
    }

    private void note(int holder, Object value) {
        int[] places = Holdings.add(holdings, holder, value);
        Map<Integer, BitSet> partsByHolder = new TreeMap<>();
        for (int at = 0; at < places.length; at += 2) {
            // What a list shares only with itself has exact marks.
            boolean isWithinAList =
                    places[at] == places[at ^ 2] && holder != FUNCTIONS && holders.get(holder) instanceof Elements;
            if (places[at] != FUNCTIONS && !isWithinAList) {
                partsByHolder.computeIfAbsent(places[at], _ -> new BitSet()).set(places[at + 1]);
            }
        }
        for (Map.Entry<Integer, BitSet> parts : partsByHolder.entrySet()) {
            holders.get(parts.getKey()).share(parts.getValue());
        }
    }
}
