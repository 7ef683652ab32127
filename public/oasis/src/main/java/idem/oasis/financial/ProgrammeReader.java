package idem.oasis.financial;

import idem.api.InvalidInputException;
import idem.oasis.model.Items;
import idem.oasis.tables.Folder;
import idem.oasis.tables.Groups;
import idem.oasis.tables.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Reads the four tables of a programme, and refuses any that don't fit together. */
final class ProgrammeReader {
    private record Feed(long from, int line) {}

    private record Node(List<Feed> feeds, Map<Long, Integer> termsByLayer) {}

    private final Folder folder;
    private final String directory;
    private final long[] inputIds;
    private final Map<Long, Integer> inputs;
    private final Optional<Items> items;
    private final TreeMap<Long, Map<Long, Node>> nodes = new TreeMap<>();
    private final List<Terms> terms = new ArrayList<>();
    private final String linksFile;
    private final String termsFile;
    private final ShapeCheck shapes;

    /** By input: how many layers it has so far. */
    private final int[] layers;

    /** By input: the last level that names it directly, up to which it may skip levels. */
    private final long[] lastNamed;

    /** Unless a link of the first level changes an id, Oasis takes that level's nodes for the inputs themselves. */
    private boolean firstLevelGroups;

    /** Takes the items if they are the inputs, since some terms need their values. */
    ProgrammeReader(Folder folder, String directory, long[] inputIds, Optional<Items> items) {
        this.folder = folder;
        this.directory = directory;
        this.inputIds = inputIds;
        this.items = items;
        inputs = Items.positions(inputIds);
        layers = new int[inputIds.length];
        Arrays.fill(layers, 1);
        lastNamed = new long[inputIds.length];
        Arrays.fill(lastNamed, Long.MIN_VALUE);
        Rows links = folder.open(directory + "fm_programme", "level_id", "from_agg_id:i level_id:i to_agg_id:i");
        linksFile = links.file();
        readLinks(links);
        Rows policies =
                folder.open(directory + "fm_policytc", "level_id", "level_id:i agg_id:i layer_id:i profile_id:i");
        termsFile = policies.file();
        shapes = new ShapeCheck(termsFile);
        readTerms(policies);
        if (nodes.isEmpty()) {
            throw new InvalidInputException(linksFile, "has no rows, so no item feeds a node");
        }
    }

    Programme read(boolean numbered, boolean net, boolean byGroundUp) {
        List<Level> levels = new ArrayList<>();
        List<Tree.Tier> tiers = new ArrayList<>();
        boolean isTree = !numbered && isTree();
        Map<Long, Integer> below = inputs;
        int[] nodeOf = IntStream.range(0, inputIds.length).toArray();
        long[] belowIds = inputIds;
        String expected = items.isPresent() ? "an item" : "an output of the programme before";
        for (Map.Entry<Long, Map<Long, Node>> level : nodes.entrySet()) {
            int[] above = link(
                    level.getKey(), level.getValue(), below, Groups.of(nodeOf, nodeOf.length, below.size()), expected);
            for (int input = 0; input < above.length; input++) {
                if (above[input] < 0 && nodeOf[input] >= 0 && lastNamed[input] < level.getKey()) {
                    throw new InvalidInputException(
                            linksFile,
                            "level " + level.getKey() + " has no row with from_agg_id " + belowIds[nodeOf[input]]
                                    + ", which is " + expected);
                }
            }
            if (isTree) {
                tiers.add(tier(level.getValue(), below.size(), nodeOf, above));
            }
            nodeOf = above;
            belowIds = level.getValue().keySet().stream()
                    .mapToLong(Long::longValue)
                    .toArray();
            below = Items.positions(belowIds);
            expected = "a to_agg_id of level " + level.getKey();
            Level compiled = compile(level.getKey(), level.getValue(), nodeOf);
            if (compiled.layers().length > 0) {
                levels.add(compiled);
            }
        }
        int[] firstOutput = new int[inputIds.length + 1];
        for (int input = 0; input < inputIds.length; input++) {
            firstOutput[input + 1] = firstOutput[input] + (net ? 1 : layers[input]);
        }
        long[] outputIds = numbered ? readOutputs(firstOutput, net) : new long[firstOutput[inputIds.length]];
        return new Programme(
                levels,
                terms,
                nodeOf,
                layers,
                firstOutput,
                outputIds,
                net,
                byGroundUp,
                isTree ? Optional.of(new Tree(tiers, terms)) : Optional.empty());
    }

    private boolean isTree() {
        return Arrays.stream(lastNamed).allMatch(level -> level == Long.MIN_VALUE)
                && terms.stream().noneMatch(Terms::needsBalance)
                && nodes.headMap(nodes.lastKey()).values().stream()
                        .flatMap(level -> level.values().stream())
                        .allMatch(node -> node.termsByLayer().size() == 1);
    }

    /** Takes each input's node in the level below, and in this one. */
    private Tree.Tier tier(Map<Long, Node> level, int nodesBelow, int[] below, int[] nodeOf) {
        int[] fed = new int[nodesBelow];
        for (int input = 0; input < nodeOf.length; input++) {
            fed[below[input]] = nodeOf[input];
        }
        int[] starts = new int[level.size() + 1];
        List<Integer> allTerms = new ArrayList<>();
        int number = 0;
        for (Node node : level.values()) {
            allTerms.addAll(node.termsByLayer().values());
            starts[++number] = allTerms.size();
        }
        Groups members = Groups.of(nodeOf, nodeOf.length, level.size());
        double[] values = new double[level.size()];
        Arrays.setAll(values, node -> insuredValue(members.get(node)));
        return new Tree.Tier(
                fed,
                new Groups(starts, allTerms.stream().mapToInt(Integer::intValue).toArray()),
                values);
    }

    private void readLinks(Rows rows) {
        while (rows.next()) {
            long level = rows.longInteger("level_id");
            long from = rows.longInteger("from_agg_id");
            nodes.computeIfAbsent(level, _ -> new LinkedHashMap<>())
                    .computeIfAbsent(rows.longInteger("to_agg_id"), _ -> new Node(new ArrayList<>(), new TreeMap<>()))
                    .feeds()
                    .add(new Feed(from, rows.line()));
            firstLevelGroups |= level == 1 && from != rows.longInteger("to_agg_id");
            Integer named = from < 0 ? inputs.get(-from) : null;
            if (named != null) {
                lastNamed[named] = Math.max(lastNamed[named], level);
            }
        }
    }

    private void readTerms(Rows rows) {
        Map<Long, Integer> profiles = new HashMap<>();
        for (Map.Entry<Long, Terms> profile : Profiles.read(folder, directory).entrySet()) {
            profiles.put(profile.getKey(), terms.size());
            terms.add(profile.getValue());
        }
        String column = rows.either("profile_id", "policytc_id");
        while (rows.next()) {
            int profile = rows.lookUp(profiles, column, "fm_profile.csv");
            Node node =
                    nodes.getOrDefault(rows.longInteger("level_id"), Map.of()).get(rows.longInteger("agg_id"));
            if (node == null) {
                throw rows.mustBe("agg_id", "a to_agg_id of that level in fm_programme.csv");
            }
            if (items.isEmpty() && terms.get(profile).needsValue()) {
                throw rows.mustBe(column, "a profile that needs no insured value, since this is reinsurance");
            }
            rows.define(node.termsByLayer(), "layer_id", profile);
        }
    }

    /** {@return each input's node in a level, or -1} A link from -n names input n, and any other a node of the level below. */
    private int[] link(long levelId, Map<Long, Node> level, Map<Long, Integer> below, Groups members, String expected) {
        int[] nodeOf = new int[inputIds.length];
        Arrays.fill(nodeOf, -1);
        int number = 0;
        for (Node node : level.values()) {
            for (Feed feed : node.feeds()) {
                boolean direct = feed.from() < 0 && !below.containsKey(feed.from());
                Integer source = direct ? inputs.get(-feed.from()) : below.get(feed.from());
                if (source == null) {
                    throw badLink(feed, "is not " + (direct ? "the negative of an input's id" : expected));
                }
                int[] fed = direct ? new int[] {source} : members.get(source);
                for (int input : fed) {
                    if (nodeOf[input] >= 0) {
                        throw badLink(feed, "is repeated in level " + levelId);
                    }
                    nodeOf[input] = number;
                }
            }
            number++;
        }
        return nodeOf;
    }

    private InvalidInputException badLink(Feed feed, String problem) {
        return new InvalidInputException(linksFile, feed.line(), "from_agg_id " + feed.from() + " " + problem);
    }

    private Level compile(long levelId, Map<Long, Node> level, int[] nodeOf) {
        Groups members = Groups.of(nodeOf, nodeOf.length, level.size());
        int[] activeOf = new int[nodeOf.length];
        Arrays.fill(activeOf, -1);
        int[] nodeLayers = new int[level.size()];
        int[] firstTerms = new int[level.size()];
        double[] values = new double[level.size()];
        List<Integer> allTerms = new ArrayList<>();
        int active = 0;
        int number = 0;
        for (Map.Entry<Long, Node> node : level.entrySet()) {
            int[] fed = members.get(number++);
            Map<Long, Integer> own = node.getValue().termsByLayer();
            boolean idle =
                    own.values().stream().allMatch(profile -> terms.get(profile).changesNothing());
            int count = countLayers(levelId, node.getKey(), own, idle, fed);
            checkShape(levelId, node.getKey(), node.getValue(), count, fed);
            for (int input : fed) {
                layers[input] = count;
                activeOf[input] = idle ? -1 : active;
            }
            if (!idle) {
                nodeLayers[active] = count;
                firstTerms[active] = allTerms.size();
                values[active++] = insuredValue(fed);
                allTerms.addAll(own.values());
            }
        }
        return new Level(
                activeOf,
                Arrays.copyOf(nodeLayers, active),
                Arrays.copyOf(firstTerms, active),
                allTerms.stream().mapToInt(Integer::intValue).toArray(),
                Arrays.copyOf(values, active));
    }

    private void checkShape(long levelId, long nodeId, Node node, int count, int[] fed) {
        boolean regrouping = node.feeds().stream().anyMatch(feed -> feed.from() < 0);
        shapes.check(new ShapeCheck.Node(
                "agg_id " + nodeId + " of level " + levelId,
                node.termsByLayer().values().stream().map(terms::get).toList(),
                count,
                node.feeds().size(),
                fed,
                regrouping || (levelId == 1 && firstLevelGroups),
                regrouping,
                levelId == nodes.lastKey()));
    }

    /** A node's layers are numbered from 1, so a gap is a row that was lost. An input with one layer feeds them all. */
    private int countLayers(long levelId, long nodeId, Map<Long, Integer> own, boolean idle, int[] fed) {
        int count = Math.max(1, own.size());
        for (int input : fed) {
            count = Math.max(count, layers[input]);
        }
        boolean across =
                own.values().stream().anyMatch(profile -> terms.get(profile).acrossLayers());
        long needed = own.size() == 1 && (idle || across) ? 1 : count;
        for (long layer = 1; layer <= needed; layer++) {
            if (!own.containsKey(layer)) {
                throw new InvalidInputException(
                        termsFile, "level " + levelId + " has no row with agg_id " + nodeId + " and layer_id " + layer);
            }
        }
        String where = "agg_id " + nodeId + " of level " + levelId;
        if (across && own.size() > 1) {
            throw new InvalidInputException(
                    termsFile, where + " has terms across its layers, and so may have no others");
        }
        for (int input : fed) {
            if (layers[input] != 1 && layers[input] != count) {
                throw new InvalidInputException(
                        termsFile, where + " has " + count + " layers, but is fed by a node that has " + layers[input]);
            }
        }
        return count;
    }

    /** Counts each coverage once, whatever its perils. Its items are next to each other. */
    private double insuredValue(int[] fed) {
        double value = 0;
        if (items.isPresent()) {
            int[] coverages = items.get().coverages();
            for (int i = 0; i < fed.length; i++) {
                value += i > 0 && coverages[fed[i]] == coverages[fed[i - 1]]
                        ? 0
                        : items.get().values()[fed[i]];
            }
        }
        return value;
    }

    /** Oasis lists some outputs for layers that their inputs lack. They go last, and never have a loss. */
    private long[] readOutputs(int[] firstOutput, boolean net) {
        Rows rows = folder.open(directory + "fm_xref", "agg_id", "output:i agg_id:i layer_id:i");
        String column = rows.either("output", "output_id");
        int count = firstOutput[inputIds.length];
        long[] ids = new long[count];
        List<Long> idle = new ArrayList<>();
        BitSet named = new BitSet();
        Map<Long, Boolean> seen = new HashMap<>();
        while (rows.next()) {
            rows.define(seen, column, true);
            int input = rows.lookUp(inputs, "agg_id", "the first level of fm_programme.csv");
            int layer = rows.integer("layer_id", 1, Integer.MAX_VALUE);
            if (!net && layer > layers[input]) {
                idle.add(rows.longInteger(column));
                continue;
            }
            int output = firstOutput[input] + (net ? 0 : layer - 1);
            if (named.get(output)) {
                throw rows.mustBe("agg_id", net ? "unique" : "unique for its layer_id");
            }
            named.set(output);
            ids[output] = rows.longInteger(column);
        }
        int missing = named.nextClearBit(0);
        if (missing < count) {
            int found = Arrays.binarySearch(firstOutput, missing);
            int input = found >= 0 ? found : -found - 2;
            throw new InvalidInputException(
                    rows.file(),
                    "has no row with agg_id " + inputIds[input]
                            + (net ? "" : " and layer_id " + (missing - firstOutput[input] + 1)));
        }
        long[] all = Arrays.copyOf(ids, count + idle.size());
        for (int i = 0; i < idle.size(); i++) {
            all[count + i] = idle.get(i);
        }
        return all;
    }
}
