package idem.oasis.financial;

import idem.oasis.model.Items;
import idem.oasis.tables.Folder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The policies, or one step of reinsurance. The inputs are the items, or the outputs of the programme before.
 *
 * @param rootOf each input's node in the top level, numbered from 0
 * @param layers how many layers each input has at the top
 * @param firstOutput each input's first output; a policy has one for each layer, and reinsurance one in all
 * @param outputIds the outputs' ids in {@code fm_xref}
 * @param net whether an output is what is left of an input after all its layers, as for reinsurance
 * @param byGroundUp whether the top's losses go back in proportion to the inputs (allocation rule 1), rather than to the
 *     losses of the level below (rules 2 and 3)
 * @param tree the same nodes as a tree, if they are one and no output is wanted by itself
 */
public record Programme(
        List<Level> levels,
        List<Terms> terms,
        int[] rootOf,
        int[] layers,
        int[] firstOutput,
        long[] outputIds,
        boolean net,
        boolean byGroundUp,
        Optional<Tree> tree) {
    /**
     * Reads the policies in {@code directory}.
     *
     * @param numbered whether the outputs are to have the ids of {@code fm_xref}
     */
    public static Programme policies(
            Folder folder, String directory, Items items, boolean numbered, boolean byGroundUp) {
        return new ProgrammeReader(folder, directory, items.ids(), Optional.of(items))
                .read(numbered, false, byGroundUp);
    }

    /** {@return this programme, and then those in {@code directories}, each of which takes the outputs of the one before} */
    public List<Programme> withReinsurance(Folder folder, List<String> directories) {
        List<Programme> all = new ArrayList<>(List.of(this));
        for (String directory : directories) {
            all.add(new ProgrammeReader(folder, directory, all.getLast().outputIds(), Optional.empty())
                    .read(true, true, false));
        }
        return all;
    }
}
