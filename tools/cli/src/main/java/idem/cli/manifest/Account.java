package idem.cli.manifest;

import idem.verifier.outcome.Children;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.TapeFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What the objects of a finished run did.
 *
 * @param histories of the wired objects, in wiring order
 * @param troubles the failures and waits with which it ended, a line each
 */
public record Account(String receipt, List<History> histories, Children children, List<String> troubles) {
    public static Account of(Outcome outcome) {
        return new Account(outcome.receipt(), outcome.histories(), outcome.children(), outcome.report());
    }

    /** Says whether the receipt is the hash of the histories that are listed with it. */
    public boolean addsUp() {
        return receipt.equals(new Outcome(histories, children, Map.of(), List.of(), List.of()).receipt());
    }

    /** Names the tapes that an audited run with these histories has, each with the hash that goes with its object's id. */
    public Map<String, String> tapes(IntFunction<String> hashOf) {
        return IntStream.range(0, histories.size())
                .filter(id -> histories.get(id).served() > 0)
                .boxed()
                .collect(Collectors.toMap(id -> TapeFormat.nameOf(id), hashOf::apply));
    }

    /** Returns another build's account with its troubles as this build lists them, where they are the reference's. */
    public Account wordedLike(Account reference) {
        return new Account(receipt, histories, children, Troubles.reworded(troubles, reference.troubles));
    }

    /** Lists how this record differs from the reference's, but for wired objects' histories: see {@link Suspects}. */
    public List<String> differencesFrom(Account reference) {
        List<String> lines = new ArrayList<>();
        if (!receipt.equals(reference.receipt)) {
            lines.add("the receipt is " + receipt + " in the manifest, but " + reference.receipt + " on the reference");
        }
        lines.addAll(firstDifference("object", histories, reference.histories, History::name));
        if (!children.equals(reference.children)) {
            lines.add("the histories of children differ (" + children.count() + " served " + children.served()
                    + " requests in the manifest, and " + reference.children.count() + " served "
                    + reference.children.served() + " on the reference); only their sum is recorded");
        }
        lines.addAll(firstDifference("failure or wait", troubles, reference.troubles, trouble -> trouble));
        return lines;
    }

    private static <T> List<String> firstDifference(
            String what, List<T> recorded, List<T> reference, Function<T, String> text) {
        for (int i = 0; i < Math.max(recorded.size(), reference.size()); i++) {
            String was = i < recorded.size() ? '"' + text.apply(recorded.get(i)) + '"' : "absent";
            String is = i < reference.size() ? '"' + text.apply(reference.get(i)) + '"' : "absent";
            if (!was.equals(is)) {
                return List.of(what + " number " + (i + 1) + " is " + was + " in the manifest, but " + is
                        + " on the reference");
            }
        }
        return List.of();
    }
}
