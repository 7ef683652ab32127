package idem.fuzzer.maze;

import idem.api.Future;
import idem.api.RequestFailedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The part of an object that makes up values, reads those that it is sent, and keeps and waits for their futures. */
abstract class Holder {
    final Features features;
    final Dice dice;
    final List<HeldFuture> held = new ArrayList<>();
    final List<Value.Lent> tables = new ArrayList<>();
    private long[] borrowed = new long[1];
    private long[] borrowedLong = new long[1];

    Holder(Features features, long seed) {
        this.features = features;
        dice = new Dice(seed);
    }

    /** Says whether to go wrong on purpose, which happens only in the second half of a run. */
    boolean troubled(int round) {
        return 2 * round >= features.rounds() && dice.oneIn(features.troubleOdds());
    }

    @SuppressWarnings("NullAway") // Any value may be null, and a few are on purpose.
    Value value(int round) {
        int words = dice.oneIn(features.hugeOdds())
                ? 1 << (12 + dice.below(7))
                : dice.oneIn(features.bulkOdds()) ? 230 + dice.below(dice.oneIn(2) ? 40 : 3000) : dice.below(3);
        int way = dice.below(features.on(Features.EXOTIC) ? 10 : 6);
        if (way == 0 && words < 3) {
            return new Value.Num(dice.next());
        }
        if (way == 1 && !tables.isEmpty()) {
            return tables.get(dice.below(tables.size()));
        }
        if (way == 6) {
            return new Value.Text(
                    "t" + dice.next(),
                    new byte[4 * words + dice.below(4)],
                    dice.oneIn(2) ? Optional.empty() : Optional.ofNullable(value(round)));
        }
        if (way == 7) {
            Map<Future<Value>, Integer> rounds = new HashMap<>();
            for (int left = held.isEmpty() ? 0 : dice.below(4); left > 0; left--) {
                HeldFuture one = held.get(dice.below(held.size()));
                if (!one.future().toString().startsWith("future ")) {
                    continue;
                }
                rounds.put(one.future(), one.round());
            }
            return new Value.Keyed(rounds, new HashSet<>(List.of(dice.next(), dice.next())));
        }
        if (way == 8 && !held.isEmpty()) {
            HeldFuture one = held.get(dice.below(held.size()));
            return new Value.Wrapped(one.round(), Future.of(one.future()));
        }
        if (way == 9 && dice.oneIn(4)) {
            return null;
        }
        List<HeldFuture> passed = new ArrayList<>();
        while (!held.isEmpty() && features.passOdds() > 1 && dice.oneIn(features.passOdds())) {
            passed.add(held.get(dice.below(held.size())));
        }
        return new Value.Many(passed, Tasks.pad(dice, words));
    }

    Value tooDeep() {
        Value value = held.isEmpty() ? new Value.Num(0) : new Value.Many(List.of(held.get(0)), new int[0]);
        Value deep = new Value.Num(1);
        for (int i = 0; i < 260; i++) {
            deep = new Value.Text("", new byte[0], Optional.of(deep));
        }
        return new Value.Many(
                List.of(new HeldFuture(0, Future.of(value)), new HeldFuture(0, Future.of(deep))), new int[0]);
    }

    void absorb(@Nullable Value value, int round, int depth) {
        if (value instanceof Value.Num num) {
            dice.stir(num.value());
        } else if (value instanceof Value.Many many) {
            int[] padding = many.padding();
            if (padding.length > 0) {
                dice.stir(padding[padding.length - 1]++);
            }
            for (HeldFuture one : many.held()) {
                if (depth < 4 && one.round() < round && dice.oneIn(2 * features.waitOdds())) {
                    await(one.future(), round, depth + 1);
                } else {
                    hold(one);
                }
            }
        } else if (value instanceof Value.Text text) {
            dice.stir(text.text().hashCode() + text.bytes().length);
            absorb(text.more().orElse(null), round, depth);
        } else if (value instanceof Value.Keyed keyed) {
            for (Map.Entry<Future<Value>, Integer> entry : keyed.rounds().entrySet()) {
                dice.stir(entry.getKey().hashCode());
                hold(new HeldFuture(entry.getValue(), entry.getKey()));
            }
        } else if (value instanceof Value.Wrapped wrapped) {
            hold(new HeldFuture(wrapped.round(), wrapped.future().get()));
        } else if (value instanceof Value.Lent lent) {
            keep(lent);
        }
    }

    void hold(HeldFuture one) {
        if (held.size() < features.kept()) {
            held.add(one);
        } else {
            held.set(dice.below(held.size()), one);
        }
    }

    void keep(Value.Lent table) {
        if (tables.size() < 3) {
            tables.add(table);
        } else {
            tables.set(dice.below(tables.size()), table);
        }
    }

    void collect(int round) {
        if (!held.isEmpty()) {
            int place = dice.below(held.size());
            HeldFuture one = held.get(place);
            if (one.round() < round || troubled(round)) {
                if (dice.oneIn(2)) {
                    held.remove(place);
                }
                await(one.future(), round, 1);
            }
        }
    }

    void readTable(int round) {
        dice.stir(borrowed[0] + borrowed[borrowed.length / 14 * 7] + borrowedLong[borrowedLong.length / 14 * 7]);
        if (!tables.isEmpty()) {
            int place = dice.below(tables.size());
            Value.Lent lent = tables.get(place);
            if (lent.round() < round) {
                if (dice.oneIn(2)) {
                    tables.remove(place);
                }
                Value.Table table = lent.future().get();
                dice.stir(table.stamp());
                if (dice.oneIn(5)) {
                    borrowedLong = table.second();
                }
                borrowed = table.first();
            }
        }
    }

    void await(Future<Value> future, int round, int depth) {
        Value value;
        try {
            value = future.get();
        } catch (RequestFailedException e) {
            dice.stir(e);
            return;
        }
        absorb(value, round, depth);
    }
}
