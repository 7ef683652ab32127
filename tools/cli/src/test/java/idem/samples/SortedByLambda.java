package idem.samples;

import idem.api.Program;
import idem.api.Wiring;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;

/** Sends a set whose comparator can't travel, which builds before 0.3.0 accepted. */
public final class SortedByLambda implements Program {
    interface Reader {
        void read(Set<String> words);
    }

    @Override
    public void wire(Wiring wiring) {
        wiring.create("reader", Reader.class, _ -> {}).read(new TreeSet<>(Comparator.comparing(String::length)));
    }
}
