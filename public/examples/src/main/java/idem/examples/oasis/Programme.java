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
import java.util.TreeSet;

/**
 * The policy terms: levels of nodes, each fed by nodes of the level below, and the lowest by items. They form trees,
 * with several layers only at the roots. Oasis keeps a lower level's layers apart, which {@link Terms} does not.
 */
final class Programme {
    private static final String LINKS = "portfolio/fm_programme.csv";

    private static final String TERMS = "portfolio/fm_policytc.csv";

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
        Csv rows = Csv.open(input, TERMS);
        while (rows.next()) {
            Layer layer = Tables.lookUp(profiles, rows, "profile_id", "fm_profile.csv");
            Node node =
                    levels.getOrDefault(rows.longInteger("level_id"), Map.of()).get(rows.longInteger("agg_id"));
            if (node == null) {
                throw rows.mustBe("agg_id", "a to_agg_id of that level in fm_programme.csv");
            }
            if (rows.longInteger("level_id") < levels.lastKey() && rows.longInteger("layer_id") != 1) {
                throw rows.mustBe("layer_id", "1 below the top level, since this model knows layers only there");
            }
            Tables.define(node.layers(), rows, "layer_id", layer);
        }
        if (levels.isEmpty() && !items.isEmpty()) {
            throw new InvalidInputException(LINKS, "has no rows, so no item feeds a node");
        }
        checkLayers();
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
            Set<Long> unlinked = new TreeSet<>(below);
            for (Node node : level.getValue().values()) {
                for (Feed feed : node.feeds()) {
                    if (!below.contains(feed.from())) {
                        throw new InvalidInputException(
                                LINKS, feed.line(), "from_agg_id " + feed.from() + " is not " + expected);
                    }
                    if (!unlinked.remove(feed.from())) {
                        throw new InvalidInputException(
                                LINKS, feed.line(), "from_agg_id " + feed.from() + " is repeated in its level");
                    }
                }
            }
            if (!unlinked.isEmpty()) {
                throw new InvalidInputException(
                        LINKS,
                        "level " + level.getKey() + " has no row with from_agg_id "
                                + unlinked.iterator().next() + ", which is " + expected);
            }
            below = level.getValue().keySet();
            expected = "a to_agg_id of level " + level.getKey();
        }
    }

    /** A node's layers are numbered from 1, so a gap is a row that was lost. */
    private void checkLayers() {
        for (Map.Entry<Long, Map<Long, Node>> level : levels.entrySet()) {
            for (Map.Entry<Long, Node> node : level.getValue().entrySet()) {
                Map<Long, Layer> layers = node.getValue().layers();
                for (long layer = 1; layer <= Math.max(1, layers.size()); layer++) {
                    if (!layers.containsKey(layer)) {
                        throw new InvalidInputException(
                                TERMS,
                                "level " + level.getKey() + " has no row with agg_id " + node.getKey()
                                        + " and layer_id " + layer);
                    }
                }
            }
        }
    }
}
