package probe;

import idem.api.*;
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.text.NumberFormat;
import java.time.*;
import java.time.format.DateTimeFormatter;
import java.util.*;
import java.util.regex.Pattern;

/** Keeps the JDK's own objects across checkpoints, and publishes what a locale, a time zone or a JIT could change. */
public final class Formatting implements Program {
    private static final int LINES = 40;

    interface Clerk {
        Future<String> write(long x);
    }

    interface Job {
        void run();
    }

    static final class Desk implements Clerk {
        final Pattern latin = Pattern.compile("\\p{InBasicLatin}+");
        final DateTimeFormatter dates = DateTimeFormatter.ofPattern("G yyyy MMMM EEEE ww");
        final NumberFormat money = NumberFormat.getCurrencyInstance();
        final Reader text = new InputStreamReader(
                new ByteArrayInputStream("aé\uFEFF€😀".repeat(4000).getBytes(StandardCharsets.UTF_16)), StandardCharsets.UTF_16);
        final Map<DayOfWeek, Long> days = new HashMap<>();
        final int work;

        Desk(int work) {
            this.work = work;
        }

        @Override
        public Future<String> write(long x) {
            double sum = 0;
            for (int i = 0; i < work; i++) {
                x = Long.rotateLeft(Kit.mix(x), i) ^ Long.compress(x, 0x8000_0000_0F0F_0F0FL);
                sum += i % 64 == 0 ? Math.sin(x >> 40) * Math.exp((x & 255) / 64.0) : 0;
            }
            LocalDate day = LocalDate.ofEpochDay(Kit.below(x, 40_000));
            days.merge(day.getDayOfWeek(), x, Long::sum);
            try {
                String words = dates.format(day) + " " + money.format(sum) + " title".toUpperCase();
                return Future.of(String.format("%s %,.9f %d %b %s%n", words, sum, text.read(), latin.matcher(words).matches(), days));
            } catch (IOException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    @Override
    public void wire(Wiring w) {
        int pages = Kit.setting(w, "pages");
        for (int i = 0; i < Kit.setting(w, "desks"); i++) {
            String name = "desk-" + i;
            long seed = Kit.setting(w, "seed") + i;
            Clerk clerk = w.create(name, Clerk.class, new Desk(Kit.setting(w, "work")));
            Publisher results = w.publisher(name + "-*");
            w.create("author-" + i, Job.class, () -> {
                for (int page = 0; page < pages; page++) {
                    StringBuilder lines = new StringBuilder();
                    for (int line = 0; line < LINES; line++) {
                        lines.append(clerk.write(seed * (page * LINES + line)).get());
                    }
                    results.publish(name + "-" + page, lines.toString());
                }
            }).run();
        }
    }
}
