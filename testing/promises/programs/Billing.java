package probe;

import idem.api.*;
import java.util.*;

/** Desks publish hundreds of small results each, at uneven rates, and each follows from another object's reply. They also read any input. */
public final class Billing implements Program {
    interface Desk {
        void read(String name, InputFile file);

        void bill(int count);
    }

    interface Rates {
        Future<Long> quote(long number, long digest);
    }

    static final class RateBook implements Rates {
        final int work;
        long served;
        long trail;

        RateBook(int work) {
            this.work = work;
        }

        @Override
        public Future<Long> quote(long number, long digest) {
            served = Kit.inTurn(served, number);
            trail = Kit.spin(trail + digest, work);
            return Future.of(trail);
        }
    }

    static final class Clerk implements Desk {
        final String folder;
        final Rates rates;
        final Publisher results;
        long digest;

        Clerk(String folder, long seed, Rates rates, Publisher results) {
            this.folder = folder;
            this.rates = rates;
            this.results = results;
            digest = seed;
        }

        @Override
        public void read(String name, InputFile file) {
            digest = Kit.mix(digest + name.hashCode() + Arrays.hashCode(file.read(0, (int) file.size())));
        }

        @Override
        public void bill(int count) {
            for (int number = 0; number < count; number++) {
                digest = rates.quote(number, digest).get();
                String name = folder + "/bill-" + number;
                if (Kit.below(digest, 9) == 0) {
                    results.append(name, new byte[] {(byte) digest, 0, 0});
                }
                results.publish(name, switch (Kit.below(digest + 1, 200)) {
                    case 0, 1 -> "";
                    case 2, 3, 4 -> "the same bytes in many results\n";
                    case 5 -> (digest + "\n").repeat(5_000 + Kit.below(digest + 2, 3_000));
                    default -> (digest + "\n").repeat(1 + Kit.below(digest + 2, 20));
                });
            }
        }
    }

    @Override
    public void wire(Wiring w) {
        List<Desk> desks = new ArrayList<>();
        for (int i = 0; i < Kit.setting(w, "desks"); i++) {
            String name = "desk" + i;
            Rates rates = w.create(name + "-rates", Rates.class, new RateBook(Kit.setting(w, "work") * (i + 1)));
            desks.add(w.create(name, Desk.class, new Clerk(name, Kit.setting(w, "seed") + i, rates, w.publisher(name + "/*"))));
        }
        for (String path : w.input().files()) {
            if (path.startsWith("desk")) {
                desks.get(Kit.below(path.hashCode(), desks.size())).read(path, w.input().file(path));
            }
        }
        for (int i = 0; i < desks.size(); i++) {
            desks.get(i).bill(Kit.setting(w, "bills") / (i + 1));
        }
    }
}
