package probe;

import idem.api.*;
import java.util.Arrays;

/** Objects read ranges of the input, and append what they make of them to large results in folders. One loop suits vectors. */
public final class Streaming implements Program {
    static final int PIECE = 50_000;

    interface Reader {
        void read(InputFile range);
    }

    interface Writer {
        Future<Long> write(long number, byte[] piece);

        void finish();
    }

    static final class RangeReader implements Reader {
        final Writer writer;
        final int work;
        long sent;
        long digest;

        RangeReader(Writer writer, int work) {
            this.writer = writer;
            this.work = work;
        }

        @Override
        public void read(InputFile range) {
            for (long at = 0; at < range.size(); at += PIECE) {
                byte[] piece = range.read(at, (int) Math.min(PIECE, range.size() - at));
                long mask = Kit.spin(digest + Double.doubleToLongBits(weigh(piece)), work);
                for (int i = 0; i < piece.length; i++) {
                    piece[i] ^= (byte) (mask >>> (i & 31));
                }
                digest = writer.write(sent++, piece).get();
            }
            writer.finish();
        }

        static double weigh(byte[] piece) {
            double sum = 0;
            for (int i = 0; i < piece.length; i++) {
                sum += piece[i] > 0 ? Math.log(piece[i]) : Math.exp(piece[i] / 64.0);
            }
            return sum;
        }
    }

    static final class Appender implements Writer {
        final String name;
        final Publisher results;
        long received;
        long digest;

        Appender(String name, Publisher results) {
            this.name = name;
            this.results = results;
        }

        @Override
        public Future<Long> write(long number, byte[] piece) {
            received = Kit.inTurn(received, number);
            digest = Kit.mix(digest + Arrays.hashCode(piece));
            results.append("large/" + name + ".bin", piece);
            if (received % 40 == 0) {
                results.publish(name + "-" + received, digest + "\n");
            }
            return Future.of(digest);
        }

        @Override
        public void finish() {
            results.publish("large/" + name + ".bin");
        }
    }

    @Override
    public void wire(Wiring w) {
        int ranges = Kit.setting(w, "ranges");
        int count = 0;
        for (String path : w.input().files()) {
            for (int i = 0; i < ranges && path.endsWith(".bin"); i++) {
                InputFile file = w.input().file(path);
                String name = "part" + count++;
                Writer writer = w.create(
                        name + "-writer", Writer.class, new Appender(name, w.publisher(name + "-*", "large/" + name + ".bin")));
                long start = file.size() * i / ranges;
                w.create(name + "-reader", Reader.class, new RangeReader(writer, Kit.setting(w, "work")))
                        .read(file.range(start, file.size() * (i + 1) / ranges - start));
            }
        }
    }
}
