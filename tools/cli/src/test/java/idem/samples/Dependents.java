package idem.samples;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** As {@link Crowd}, with an endless object, and some that wait for one which fails, in the way that its first input file names. */
public final class Dependents implements Program {
    public interface Member {
        Future<Integer> act();
    }

    public interface Sink extends Merged {
        void put(long key, long[] block);
    }

    public interface Relay {
        void pass(long[] block);
    }

    @Override
    public void wire(Wiring wiring) {
        String way = wiring.input().files().getFirst();
        Publisher results = wiring.publisher("*.txt");
        if (!way.equals("calm")) {
            start(wiring, "spinner", Dependents::spin);
        }
        Member voice = () -> {
            results.publish("echo.txt", "done");
            results.publish("name.txt", way);
            return Future.of(0);
        };
        switch (way) {
            case "reply", "heap", "forward" -> {
                Member diver = wiring.create(
                        "diver",
                        Member.class,
                        () -> Future.of(way.equals("heap") ? new long[1 << 28].length : descend(1)));
                Member asked = way.equals("forward") ? wiring.create("relay", Member.class, () -> diver.act()) : diver;
                start(wiring, "voice", () -> after(asked.act().get(), voice));
            }
            case "request" -> {
                Member called = wiring.create("voice", Member.class, voice);
                Member relay = wiring.create("relay", Member.class, () -> called.act());
                start(wiring, "diver", () -> after(descend(1), relay));
            }
            case "merge" -> {
                Sink sink = behindADiver(wiring, (_, _) -> {
                    var _ = voice.act();
                });
                start(wiring, "sender", () -> Future.of(flood(sink, 1)));
            }
            case "room" -> {
                Sink sink = behindADiver(wiring, (_, _) -> {});
                start(wiring, "voice", () -> after(flood(sink, 50_000), voice));
            }
            case "chain" -> {
                Sink sink = behindADiver(wiring, (_, _) -> {});
                Relay relay = wiring.create("relay", Relay.class, block -> sink.put(0, block));
                Member feeder = wiring.create("feeder", Member.class, () -> {
                    for (int block = 0; block < 50_000; block++) {
                        relay.pass(new long[500]);
                    }
                    return Future.of(0);
                });
                start(wiring, "voice", () -> after(feeder.act().get(), voice));
            }
            case "bystander" -> {
                Sink sink = behindADiver(wiring, (_, _) -> {});
                start(wiring, "glutton", () -> Future.of(new long[flood(sink, 1 << 14) << 14].length));
                start(wiring, "voice", () -> after(ponder(), voice));
            }
            case "task" ->
                start(
                        wiring,
                        "voice",
                        () -> after(Idem.task(Dependents::descend, 1).get(), voice));
            case "child" ->
                start(
                        wiring,
                        "voice",
                        () -> after(
                                Idem.spawn(Member.class, (Integer depth) -> () -> Future.of(descend(depth)), 1)
                                        .act()
                                        .get(),
                                voice));
            default -> start(wiring, "voice", voice);
        }
    }

    private static Sink behindADiver(Wiring wiring, Sink state) {
        Sink sink = wiring.create("sink", Sink.class, state);
        start(wiring, "diver", () -> Future.of(flood(sink, descend(1))));
        return sink;
    }

    private static void start(Wiring wiring, String name, Member member) {
        var _ = wiring.create(name, Member.class, member).act();
    }

    private static Future<Integer> after(int number, Member next) {
        return number < 0 ? Future.of(number) : next.act();
    }

    private static int flood(Sink sink, int blocks) {
        for (int block = 0; block < blocks; block++) {
            sink.put(block, new long[500]);
        }
        return blocks;
    }

    /** Takes some seconds. */
    private static int ponder() {
        long x = 1;
        for (long step = 0; step < 4_000_000_000L; step++) {
            x = x * 31 + (x >>> 7);
        }
        return (int) (x & 1);
    }

    private static Future<Integer> spin() {
        int odd = 1;
        while (odd != 0) {
            odd *= 3;
        }
        return Future.of(odd);
    }

    private static int descend(int depth) {
        return depth == 0 ? 0 : 1 + descend(depth | 2);
    }
}
