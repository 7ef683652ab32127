package idem.examples.racy;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/**
 * Two branches report to one journal, which serves them in arrival order, so its result would depend on timing. To mend
 * it, make {@code Journal} extend {@code Merged}, or {@code ArrivalJournal} implement {@code Selective}.
 */
public final class Racy implements Program {
    public interface Journal {
        void enter(String line);
    }

    public interface Branch {
        void report(String line);
    }

    static final class ArrivalJournal implements Journal {
        private final Publisher results;
        private final List<String> lines = new ArrayList<>();

        ArrivalJournal(Publisher results) {
            this.results = results;
        }

        @Override
        public void enter(String line) {
            lines.add(line);
            if (lines.size() == 2) {
                results.publish("journal.txt", String.join("\n", lines) + "\n");
            }
        }
    }

    static final class ReportingBranch implements Branch {
        private final Journal journal;

        ReportingBranch(Journal journal) {
            this.journal = journal;
        }

        @Override
        public void report(String line) {
            journal.enter(line);
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Journal journal = wiring.create("journal", Journal.class, new ArrivalJournal(wiring.publisher("journal.txt")));
        wiring.create("north", Branch.class, new ReportingBranch(journal)).report("from the north");
        wiring.create("south", Branch.class, new ReportingBranch(journal)).report("from the south");
    }
}
