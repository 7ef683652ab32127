package idem.examples.fanout;

import idem.api.Future;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands one future to {@code holders} objects: to half of them directly, and to the rest along a chain of {@code
 * forwarders}. Only when all hold it does the source publish {@code held.txt}, do {@code work} rounds of arithmetic,
 * publish {@code filled.txt} and fill it with {@code value_bytes} bytes. {@code fanout.csv} follows when the first {@code readers} have read it.
 *
 * <p>With {@code filled} set to 1, the future is filled before it is handed to anyone.
 */
public final class Fanout implements Program {
    public interface Origin {
        void start();
    }

    public interface Source {
        Future<byte[]> value();

        void held();
    }

    public interface Holder {
        void hold(Future<byte[]> value);
    }

    public interface Collector extends Merged {
        void read(int holder, long sample);
    }

    record Asker(Source source, Holder first, boolean filled) implements Origin {
        @Override
        public void start() {
            Future<byte[]> value = source.value();
            if (filled) {
                value.get();
            }
            first.hold(value);
        }
    }

    /** Passes the future on without waiting for it. */
    record Forwarder(List<Holder> next) implements Holder {
        @Override
        public void hold(Future<byte[]> value) {
            for (Holder holder : next) {
                holder.hold(value);
            }
        }
    }

    record Reader(int id, Source source, Collector collector, boolean filled, boolean reads) implements Holder {
        @Override
        public void hold(Future<byte[]> value) {
            if (!filled) {
                source.held();
            }
            byte[] bytes = reads ? value.get() : new byte[1];
            collector.read(id, (long) bytes.length + bytes[id % bytes.length]);
            collector.close();
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "holders", "forwarders", "value_bytes", "work", "filled", "readers");
        int holders = sizes.get("holders", 1, 2_000);
        int forwarders = sizes.get("forwarders", 1, 100);
        boolean filled = sizes.get("filled", 0, 0) > 0;
        int reading = sizes.get("readers", 0, holders);
        Origin origin = wiring.declare("origin", Origin.class);
        Source source = wiring.declare("source", Source.class);
        Collector collector = wiring.create(
                "collector", Collector.class, new SampleCollector(wiring.publisher("fanout.csv"), holders));

        List<Holder> readers = new ArrayList<>();
        Sender[] senders = new Sender[holders];
        for (int id = 0; id < holders; id++) {
            readers.add(wiring.create(
                    "holder-" + id, Holder.class, new Reader(id, source, collector, filled, id < reading)));
            senders[id] = wiring.sender(readers.get(id));
        }

        // The chain is built from its far end, since each link needs the next.
        long chained = holders / 2;
        List<Holder> next = new ArrayList<>();
        for (int link = forwarders - 1; link >= 0; link--) {
            next.addAll(
                    readers.subList((int) (chained * link / forwarders), (int) (chained * (link + 1) / forwarders)));
            Holder forwarder = wiring.create("forwarder-" + link, Holder.class, new Forwarder(next));
            next = new ArrayList<>(List.of(forwarder));
        }
        next.addAll(readers.subList((int) chained, holders));

        wiring.define(origin, new Asker(source, wiring.create("hub", Holder.class, new Forwarder(next)), filled));
        wiring.define(
                source,
                new PatientSource(
                        wiring.publisher("held.txt", "filled.txt"),
                        wiring.sender(origin),
                        filled ? new Sender[0] : senders,
                        sizes.get("value_bytes", 1, 1_000),
                        sizes.getLong("work", 0, 0)));
        origin.start();
    }
}
