package idem.examples.oasis;

import idem.api.Csv;
import idem.api.Input;
import idem.api.InvalidInputException;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The policy terms: levels of nodes, each fed by nodes of the level below, and the lowest by items. */
final class Programme {
    private static final String LINKS = "portfolio/fm_programme.csv";

    private record Feed(long from, int line) {}

    private record Node(List<Feed> feeds, Map<Long, Layer> layers) {}

    private final TreeMap<Long, Map<Long, Node>> levels = new TreeMap<>();

    Programme(Input input, List<Portfolio.Item> items) {
        Csv links = Csv.open(input, LINKS);
        while (links.next()) {
            levels.computeIfAbsent(links.longInteger("level_id"), _ -> new LinkedHashMap<>())
                    .computeIfAbsent(links.longInteger("to_agg_id"), _ -> new Node(new ArrayList<>(), new TreeMap<>()))
                    .feeds()
                    .add(new Feed(links.longInteger("from_agg_id"), links.line()));
        }
        checkFeeds(items);
        Map<Long, Layer> profiles = new HashMap<>();
        Csv profile = Csv.open(input, "portfolio/fm_profile.csv");
        while (profile.next()) {
            Tables.define(profiles, profile, "profile_id", Layer.read(profile));
        }
        Csv rows = Csv.open(input, "portfolio/fm_policytc.csv");
        while (rows.next()) {
            Layer layer = Tables.lookUp(profiles, rows, "profile_id", "fm_profile.csv");
            Node node =
                    levels.getOrDefault(rows.longInteger("level_id"), Map.of()).get(rows.longInteger("agg_id"));
            // Terms that nothing feeds pay nothing.
            if (node != null) {
                Tables.define(node.layers(), rows, "layer_id", layer);
            }
        }
    }

    /** Creates the nodes, from the top down, and returns those that each item feeds. */
    Map<Long, List<LossSink>> wire(Wiring wiring, LossSink insured) {
        Map<Long, List<LossSink>> fedBy = new HashMap<>();
        List<LossSink> byDefault = List.of(insured);
        for (Map.Entry<Long, Map<Long, Node>> level : levels.descendingMap().entrySet()) {
            Map<Long, List<LossSink>> above = fedBy;
            fedBy = new HashMap<>();
            for (Map.Entry<Long, Node> each : level.getValue().entrySet()) {
                Node node = each.getValue();
                LossSink terms = wiring.create(
                        "terms-" + level.getKey() + "-" + each.getKey(),
                        LossSink.class,
                        new Terms(
                                node.feeds().size(),
                                new ArrayList<>(node.layers().values()),
                                above.getOrDefault(each.getKey(), byDefault)));
                for (Feed feed : node.feeds()) {
                    fedBy.computeIfAbsent(feed.from(), _ -> new ArrayList<>()).add(terms);
                }
            }
            byDefault = List.of();
        }
        return fedBy;
    }

    private void checkFeeds(List<Portfolio.Item> items) {
        Set<Long> below = new HashSet<>();
        for (Portfolio.Item item : items) {
            below.add(item.id());
        }
        String expected = "an item";
        for (Map.Entry<Long, Map<Long, Node>> level : levels.entrySet()) {
            for (Node node : level.getValue().values()) {
                for (Feed feed : node.feeds()) {
                    if (!below.contains(feed.from())) {
                        throw new InvalidInputException(
                                LINKS, feed.line(), "from_agg_id " + feed.from() + " is not " + expected);
                    }
                }
            }
            below = level.getValue().keySet();
            expected = "a to_agg_id of level " + level.getKey();
        }
    }
}
