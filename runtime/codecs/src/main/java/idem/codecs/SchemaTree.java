package idem.codecs;

import idem.api.spi.Field;
import idem.api.spi.TableCodecs.Nesting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/**
 * Flattens a Parquet schema, which lists its tree depth first. Each member of a group becomes a field, named as in {@code address.city}. The
 * levels that only wrap the elements of a list or a map add nothing to a name.
 */
final class SchemaTree {
    static final int MOST_LEVELS = 100;
    private static final String INNER_LIST = "in a list within a list";

    /** A field, and the position of its chunk in each row group, if it has values. */
    record Leaf(Field field, Nesting nesting, int chunk) {}

    private record Path(String name, int levels, int depth, int lists, String list, int listDepth) {
        Path into(SchemaElement element, String named) {
            int below = depth + (element.getRepetition_type() == FieldRepetitionType.OPTIONAL ? 1 : 0);
            return element.getRepetition_type() == FieldRepetitionType.REPEATED
                    ? new Path(named, levels + 1, depth + 1, lists + 1, lists == 0 ? named : list, depth + 1)
                    : new Path(named, levels + 1, below, lists, list, listDepth);
        }
    }

    private final Iterator<SchemaElement> schema;
    private final List<Leaf> leaves = new ArrayList<>();
    private final List<Leaf> members = new ArrayList<>();
    private int chunks;

    /** @param otherTypes of the columns and members that are not what the schema says, by their names */
    SchemaTree(List<SchemaElement> elements, Map<String, String> otherTypes) throws IOException {
        schema = elements.iterator();
        for (int left = schema.next().getNum_children(); left > 0; left--) {
            SchemaElement column = schema.next();
            List<Leaf> found = new ArrayList<>();
            add(column, new Path("", 0, 0, 0, "", 0).into(column, column.getName()), false, false, found);
            found.replaceAll(leaf -> {
                String name = leaf.field.name();
                String other = otherTypes.get(name);
                return other == null
                        ? leaf
                        : new Leaf(Schemas.unreadable(column, other).named(name), leaf.nesting, leaf.chunk);
            });
            leaves.add(found.getFirst());
            members.addAll(found.subList(1, found.size()));
        }
        Set<String> taken = leaves.stream().map(leaf -> leaf.field.name()).collect(Collectors.toSet());
        members.removeIf(member -> taken.contains(member.field.name()));
        leaves.addAll(members);
        if (schema.hasNext()) {
            throw new IOException("the schema goes on after its last column");
        }
    }

    /** {@return the columns at the top, and then all their members} */
    List<Leaf> leaves() {
        return leaves;
    }

    List<Nesting> members() {
        return members.stream().map(Leaf::nesting).toList();
    }

    int chunks() {
        return chunks;
    }

    private void add(SchemaElement element, Path path, boolean isWrapped, boolean isInList, List<Leaf> found)
            throws IOException {
        if (path.levels > MOST_LEVELS) {
            throw new IOException("the schema is too deep");
        }
        int children = element.getNum_children();
        String meaning = Schemas.meaningOf(element);
        boolean isList = meaning.equals("LIST");
        boolean wraps = children == 1 && (isList || meaning.startsWith("MAP") || (isInList && !isOldElement(element)));
        var nesting = new Nesting(path.depth, path.list, path.listDepth);
        boolean isElement = children == 0
                && element.isSetType()
                && (isWrapped || element.getRepetition_type() == FieldRepetitionType.REPEATED);
        if (!isWrapped) {
            boolean isInnerList = children == 0 && path.lists > 1;
            found.add(new Leaf(
                    (isInnerList ? Schemas.unreadable(element, INNER_LIST) : Schemas.fieldOf(element)).named(path.name),
                    nesting,
                    chunks));
        }
        if (isElement) {
            Field values = path.lists > 1 ? Schemas.unreadable(element, INNER_LIST) : Schemas.valuesOf(element);
            found.add(new Leaf(values.named(path.name + "[]"), nesting, chunks));
        }
        chunks += children == 0 ? 1 : 0;
        for (int left = children; left > 0; left--) {
            SchemaElement child = schema.next();
            add(child, path.into(child, wraps ? path.name : path.name + "." + child.getName()), wraps, isList, found);
        }
    }

    /** Before lists had three levels, a repeated group with such a name was itself the element. */
    private static boolean isOldElement(SchemaElement group) {
        return group.getName().equals("array") || group.getName().endsWith("_tuple");
    }
}
