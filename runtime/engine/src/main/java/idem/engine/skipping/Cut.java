package idem.engine.skipping;

import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Decides which objects must run after an edit.
 *
 * <p>An object is <em>dirty</em> if a changed one can reach it, by requests, replies or the wiring's futures. Any other future travels
 * along those. A clean object does just what it did in the base, so whom it calls is known from there. It runs only if one that runs
 * needs it: as a sender that no tape can stand in for, or to fill a future.
 *
 * <p>If the dirt would leave a set of objects only by the replies of one, that may be taken for a <em>hub</em>, and guessed to reply as
 * before. What follows from those replies is clean only if the guess holds. So a tape may stand in for it only at the hub, where a {@link
 * HubGuard} keeps it from running ahead of the guess.
 *
 * @param hub an id, or {@link #NO_HUB}
 * @param guessed the clean objects that the hub's replies reach
 */
record Cut(int hub, BitSet dirty, BitSet guessed, BitSet running) {
    static final int NO_HUB = -1;

    /** Finds the cuts of one pair of wirings. */
    static final class Finder {
        private final Comparison wirings;
        private final BitSet changed;
        private final Edges upstream;
        private final Edges fillers;
        private final Edges requests;
        private final Edges replies;
        private final Edges all;
        private final Edges answerers;

        Finder(Comparison wirings, BitSet changed) {
            this.wirings = wirings;
            this.changed = changed;
            int size = wirings.size();
            fillers = new Edges(size, id -> wirings.now.of(id).answerers());
            upstream = new Edges(size, id -> wirings.now.of(id).senders());
            requests = upstream.and(fillers).reversed();
            replies = new Edges(size, id -> wirings.callersOf(id));
            all = requests.and(replies);
            answerers = replies.reversed().and(fillers);
        }

        Cut withoutGuess(IntPredicate isWanted) {
            return cut(NO_HUB, all.reachedFrom(changed.stream()), new BitSet(), isWanted);
        }

        /** A merged object can't be a hub, since a sender's marks would run ahead of the guess. */
        Optional<Cut> withGuess() {
            BitSet dirty = requests.reachedFrom(changed.stream());
            int[] hubs = dirty.stream()
                    .filter(id -> replies.from(id).anyMatch(caller -> !dirty.get(caller)))
                    .toArray();
            if (hubs.length != 1
                    || !wirings.canBeFed(hubs[0])
                    || !wirings.hasSameSenders(hubs[0])
                    || wirings.now.kindOf(hubs[0]).isMerged()) {
                return Optional.empty();
            }
            BitSet guessed = all.reachedFrom(replies.from(hubs[0]).filter(caller -> !dirty.get(caller)));
            guessed.andNot(dirty);
            return Optional.of(cut(hubs[0], dirty, guessed, _ -> false));
        }

        /** No other change may reach a probed object, nor may its own come back to it, so its input is known to be the base's. */
        Optional<Probe> probe(IntPredicate isWanted) {
            BitSet senders = wirings.withOtherReceivers();
            if (senders.isEmpty()) {
                return Optional.empty();
            }
            senders.andNot(all.reachedFrom(changed.stream().flatMap(all::from)));
            IntStream.of(senders.stream()
                            .filter(id -> !wirings.meansTheSame(id))
                            .toArray())
                    .forEach(senders::clear);
            BitSet dirty = upstream.only((id, sender) ->
                            !senders.get(sender) || wirings.tapeToExamine(id).isEmpty())
                    .and(fillers)
                    .reversed()
                    .and(replies)
                    .reachedFrom(changed.stream());
            var examined = new BitSet();
            senders.stream()
                    .flatMap(requests::from)
                    .filter(id -> !dirty.get(id))
                    .forEach(examined::set);
            IntStream.of(senders.stream()
                            .filter(id -> requests.from(id).noneMatch(examined::get))
                            .toArray())
                    .forEach(senders::clear);
            return examined.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new Probe(
                            senders,
                            examined,
                            needs(NO_HUB, new BitSet()).reachedFrom(senders.stream()),
                            cut(NO_HUB, dirty, new BitSet(), isWanted)));
        }

        private Cut cut(int hub, BitSet dirty, BitSet guessed, IntPredicate isWanted) {
            BitSet running = needs(hub, guessed)
                    .reachedFrom(IntStream.range(0, wirings.size())
                            .filter(id -> dirty.get(id) || !canBeSkipped(id, guessed.get(id)) || isWanted.test(id)));
            return new Cut(hub, dirty, guessed, running);
        }

        /** Leads from each object to those that must run if it does. */
        private Edges needs(int hub, BitSet guessed) {
            return upstream.only((id, sender) -> !wirings.canBeFed(id)
                            || wirings.placeInBase(sender, id) < 0
                            || (guessed.get(sender) && id != hub))
                    .and(answerers);
        }

        /** No result may be published on the strength of a guess. */
        private boolean canBeSkipped(int id, boolean isGuessed) {
            Profile profile = wirings.profileOf(id);
            return (profile.resultWords() == 0 || !isGuessed)
                    && (wirings.hasShiftedHistory(id) ? profile.hasTape() : profile.resultWords() != Tape.DROPPED);
        }
    }
}
