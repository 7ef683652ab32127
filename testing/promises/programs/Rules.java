package probe;

import idem.api.*;
import java.util.*;

/** Publishes what it sees of the API's rules, in words that a script can know beforehand. A setting makes it break one. */
public final class Rules implements Program {
    private static final int THROWING_CHOICE = 1;
    private static final int UNPUBLISHED = 2;
    private static final int SLOW = 100_000_000;

    interface Job {
        void run();
    }

    interface Diary {
        void note(String what);
    }

    record Link(Link next) {}

    interface Receiver {
        Future<String> change(int[] array, List<String> list, Set<String> set, Map<String, Integer> map);

        Future<Integer> measure(Link chain);
    }

    interface Member {
        Future<String> answer(boolean mayFail);
    }

    static final class Echoing implements Diary {
        final Publisher results;
        String order = "";

        Echoing(Publisher results) {
            this.results = results;
        }

        @Override
        public void note(String what) {
            order += "(" + what;
            if (what.equals("end")) {
                results.publish("order", order);
            } else if (!what.equals("self")) {
                Idem.self(Diary.class).note("self");
                Idem.task(steps -> Kit.spin(0, steps), SLOW).get();
            }
            order += ")";
        }
    }

    static final class Choosing implements Diary, Selective {
        final List<Sender> turns;
        final Publisher results;
        final boolean throwsAtLast;
        int asked;

        Choosing(List<Sender> turns, Publisher results, boolean throwsAtLast) {
            this.turns = turns;
            this.results = results;
            this.throwsAtLast = throwsAtLast;
        }

        @Override
        public Sender nextSender() {
            if (asked++ != turns.size()) {
                return turns.get((asked - 1) % turns.size());
            }
            if (throwsAtLast) {
                throw new IllegalStateException("no more choices");
            }
            return null;
        }

        @Override
        public void note(String what) {
            results.publish("choice-" + asked, what);
        }
    }

    @Override
    public void wire(Wiring w) {
        int breach = Kit.setting(w, "breach");
        order(w);
        values(w);
        choices(w, breach == THROWING_CHOICE, 2 + Kit.setting(w, "unchosen"));
        replies(w);
        names(w, breach == UNPUBLISHED);
    }

    private static void order(Wiring w) {
        Diary diary = w.create("diary", Diary.class, new Echoing(w.publisher("order")));
        Job writer = w.create("writer", Job.class, () -> {
            diary.note("sender1");
            diary.note("sender2");
            diary.note("end");
        });
        writer.run();
        diary.note("wiring1");
        diary.note("wiring2");
    }

    static final class Changing implements Receiver {
        @Override
        public Future<String> change(int[] array, List<String> list, Set<String> set, Map<String, Integer> map) {
            array[0] += 10;
            list.add("new");
            set.add("new");
            map.put("new", 0);
            return Future.of(array[0] + " " + list + " " + set + " " + map);
        }

        @Override
        public Future<Integer> measure(Link chain) {
            int length = 0;
            for (; chain != null; chain = chain.next()) {
                length++;
            }
            return Future.of(length);
        }
    }

    private static void values(Wiring w) {
        Receiver receiver = w.create("receiver", Receiver.class, new Changing());
        Publisher results = w.publisher("copies", "depth-*");
        Job giver = w.create("giver", Job.class, () -> {
            int[] array = {1};
            Set<String> set = new LinkedHashSet<>(List.of("z", "a", "m"));
            Map<String, Integer> map = new TreeMap<>(Map.of("a", 1, "z", 2)).descendingMap();
            Future<String> changed = receiver.change(array, List.of("b", "a"), set, map);
            array[0] = 2;
            results.publish("copies", changed.get() + " " + array[0] + " " + set);
            for (int depth : new int[] {499, 501}) {
                Link chain = null;
                for (int i = 0; i < depth; i++) {
                    chain = new Link(chain);
                }
                try {
                    results.publish("depth-" + depth, "" + receiver.measure(chain).get());
                } catch (RuntimeException e) {
                    results.publish("depth-" + depth, "error");
                }
            }
        });
        giver.run();
    }

    private static void choices(Wiring w, boolean throwsAtLast, int each) {
        Diary chooser = w.declare("chooser", Diary.class);
        List<Sender> senders = new ArrayList<>();
        for (String name : List.of("a", "b")) {
            Job sender = w.create(name, Job.class, () -> {
                for (int i = 1; i <= each; i++) {
                    chooser.note(name + i);
                }
            });
            sender.run();
            senders.add(w.sender(sender));
        }
        List<Sender> turns = List.of(senders.get(1), senders.get(0), senders.get(0), senders.get(1));
        w.define(chooser, new Choosing(turns, w.publisher("choice-*"), throwsAtLast));
    }

    /** The earlier members answer later. */
    private static void replies(Wiring w) {
        List<Member> members = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            int number = i;
            members.add(w.create("member" + i, Member.class, mayFail -> {
                Idem.task(steps -> Kit.spin(0, steps), (3 - number) * SLOW / 3).get();
                if (mayFail && number > 0) {
                    throw new IllegalStateException("member" + number);
                }
                return Future.of("" + number);
            }));
        }
        Group<Member> group = Group.of(members);
        Publisher results = w.publisher("combined", "first-failure");
        Job asker = w.create("asker", Job.class, () -> {
            results.publish("combined", group.call(member -> member.answer(false)).reduce("", (all, one) -> all + one));
            try {
                group.call(member -> member.answer(true)).toList();
            } catch (RequestFailedException e) {
                results.publish("first-failure", e.getMessage());
            }
        });
        asker.run();
    }

    private static void names(Wiring w, boolean leavesOneOpen) {
        Publisher results = w.publisher("names/*");
        Job namer = w.create("namer", Job.class, () -> {
            results.publish("names/once", "first");
            for (String name : List.of("names/once", "names/.dot", "names/a b", "names/" + "x".repeat(195), "order")) {
                try {
                    results.publish(name, "second");
                } catch (IllegalArgumentException e) {
                    results.append("names/refused", "p");
                }
                try {
                    results.append(name, "second");
                } catch (IllegalArgumentException e) {
                    results.append("names/refused", "a");
                }
            }
            if (!leavesOneOpen) {
                results.publish("names/refused");
            }
        });
        namer.run();
    }
}
