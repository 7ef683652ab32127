package idem.reference;

import idem.api.Merged;
import idem.api.spi.NamedFuture;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.WiringFuture;
import idem.verifier.program.WiringRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has only some of a run's wired objects run, with their children and tasks. Those are <em>live</em>. What the others sent them is
 * taken from their own tapes. What they send the others is compared with those objects' tapes, which also give the replies.
 *
 * <p>So both ends of a channel are held to the same bytes, and parts that together cover all objects show what a whole run would.
 * No tape has the value of a future that was passed on, so an object is live too if a live one is given a future of its making.
 * Nor has one the requests that were never served, so the senders of a live object that was left waiting are live too.
 * Nor has one any marks, so a live sender must get far enough for a merge to have served all that is on its tape.
 */
final class Part {
    private static final int WIRING = (int) ObjectIds.WIRING;

    private record Name(long caller, long number) {}

    private final CheckedProgram program;
    private final Tapes tapes;
    private final Reference.Troubled troubled;
    private final RequestTypes requestTypes;
    private final BitSet live = new BitSet();
    private final Map<Name, Promise<?>> passedOn = new ConcurrentHashMap<>();
    private final Map<Class<?>, Map<Integer, RequestType>> typesByNumber = new ConcurrentHashMap<>();
    private final Map<Integer, TapeFollower> followers = new TreeMap<>();
    private final List<TapedChannel> outgoing = new ArrayList<>();
    private final Map<Integer, TapedChannel> fromWiring = new HashMap<>();
    private final Map<TapedChannel, String> wrongRequests = new ConcurrentHashMap<>();
    private final Map<TapedChannel, Long> firstUnservedKeys = new ConcurrentHashMap<>();

    Part(CheckedProgram program, BitSet picked, Tapes tapes, Reference.Troubled troubled, RequestTypes requestTypes) {
        this.troubled = troubled;
        this.program = program;
        this.tapes = tapes;
        this.requestTypes = requestTypes;
        var wanted = (BitSet) picked.clone();
        program.requests().stream()
                .filter(request -> request.future() != null)
                .map(WiringRequest::receiver)
                .distinct()
                .flatMap(receiver -> TapedChannel.into(receiver, tapes.of(receiver), new int[] {WIRING}).stream())
                .forEach(channel -> {
                    fromWiring.put(channel.receiver, channel);
                    wantMakersInReplies(channel, wanted);
                });
        while (!wanted.equals(live)) {
            var added = (BitSet) wanted.clone();
            added.andNot(live);
            live.or(added);
            added.stream().forEach(object -> wantMakersInRequests(object, wanted));
            added.stream()
                    .filter(troubled.waiting()::get)
                    .flatMap(
                            object -> IntStream.of(program.objects().get(object).senders()))
                    .forEach(wanted::set);
            followChannelsFrom(added, wanted);
        }
        outgoing.removeIf(channel -> isLive(channel.receiver));
        live.stream().forEach(object -> followers.put(object, new TapeFollower(tapes.of(object))));
    }

    boolean isLive(long object) {
        return live.get((int) object);
    }

    BitSet live() {
        return live;
    }

    @Nullable
    TapeFollower followerOf(long object) {
        return followers.get((int) object);
    }

    /** Returns the future that a tape has already named so, if one has. */
    @Nullable
    Promise<?> passedOn(long caller, long number) {
        return passedOn.get(new Name(caller, number));
    }

    /** Answers a request of the wiring's, if its receiver will not. */
    void fromWiring(int receiver, Request request) {
        TapedChannel channel = fromWiring.get(receiver);
        if (channel != null && !isLive(receiver)) {
            receive(request, channel);
        }
    }

    /** Starts to stand in for the objects that are not live. */
    void start(Run run) {
        outgoing.forEach(channel -> drain(channel, laneOf(channel, run), run.motion));
        live.stream().forEach(object -> {
            int[] absent = IntStream.of(program.objects().get(object).senders())
                    .filter(sender -> !isLive(sender))
                    .toArray();
            TapedChannel.into(object, tapes.of(object), absent)
                    .forEach(channel -> feed(channel, laneOf(channel, run), run.motion));
        });
    }

    /** Lists where the live objects have departed from the tapes. Ask at the end. */
    List<String> differences(Run run) {
        List<String> lines = new ArrayList<>();
        followers.forEach(
                (object, follower) -> follower.difference().ifPresent(how -> lines.add(nameOf(object) + " " + how)));
        for (TapedChannel channel : outgoing) {
            if (wrongRequests.containsKey(channel)) {
                lines.add(wrongRequests.get(channel));
            } else if (channel.hasMore()) {
                lines.add(nameOf(channel.sender) + " sends " + nameOf(channel.receiver) + " only " + channel.taken()
                        + " requests, but that one's tape has more");
            } else if (isMerged(channel.receiver) && holdsBackTheMerge(channel, laneOf(channel, run))) {
                lines.add("the tape of " + nameOf(channel.receiver) + " has a request that must wait for "
                        + nameOf(channel.sender));
            }
        }
        return lines;
    }

    /** A merge serves by ascending key and sender, so a lane that lets its last request pass has let all pass. */
    private boolean holdsBackTheMerge(TapedChannel channel, Lane lane) {
        TapeEntry last = channel.lastOfAnySender().orElse(null);
        if (last == null || (lane.isExhausted() && !firstUnservedKeys.containsKey(channel))) {
            return false;
        }
        long front = firstUnservedKeys.getOrDefault(channel, lane.frontKey());
        long served = requestOf(last, channel, true).key();
        return front < served || (front == served && channel.sender < last.sender());
    }

    private boolean isMerged(int object) {
        return Merged.class.isAssignableFrom(program.objects().get(object).type());
    }

    private void followChannelsFrom(BitSet senders, BitSet wanted) {
        for (int receiver = 0; receiver < program.objects().size(); receiver++) {
            int[] among = IntStream.of(program.objects().get(receiver).senders())
                    .filter(senders::get)
                    .toArray();
            if (among.length > 0 && !wanted.get(receiver)) {
                for (TapedChannel channel : TapedChannel.into(receiver, tapes.of(receiver), among)) {
                    outgoing.add(channel);
                    wantMakersInReplies(channel, wanted);
                }
            }
        }
    }

    private void wantMakersInRequests(int object, BitSet wanted) {
        TapeEntry.allOn(tapes.of(object))
                .filter(entry -> !entry.isReply())
                .forEach(entry ->
                        new TapedWords(entry, tapes, wanting(entry.sender(), wanted)).arguments(typeOf(object, entry)));
    }

    private void wantMakersInReplies(TapedChannel channel, BitSet wanted) {
        channel.replies().forEach(reply -> new TapedWords(reply, tapes, wanting(channel.receiver, wanted)).reply());
    }

    /** A child's id does not show whose it is, but the objects that passed its future on lead there. */
    private TapedWords.Futures wanting(int giver, BitSet wanted) {
        return (caller, number) -> {
            if (caller != WIRING) {
                wanted.set(ObjectIds.isChild(caller) ? giver : (int) caller);
            }
            return future(caller, number);
        };
    }

    private NamedFuture<?> future(long caller, long number) {
        return caller == WIRING
                ? new WiringFuture<>(number)
                : passedOn.computeIfAbsent(new Name(caller, number), _ -> new Promise<>(caller, number, "", ""));
    }

    private void feed(TapedChannel channel, Lane lane, Motion motion) {
        String receiver = nameOf(channel.receiver);
        boolean isKeyed = isMerged(channel.receiver);
        standIn(channel, motion, () -> {
            while (channel.hasMore()) {
                if (lane.add(
                        requestOf(channel.take(), channel, isKeyed),
                        isKeyed,
                        receiver,
                        () -> feed(channel, lane, motion))) {
                    return;
                }
            }
            lane.close(receiver);
        });
    }

    private Request requestOf(TapeEntry entry, TapedChannel channel, boolean isKeyed) {
        RequestType type = typeOf(channel.receiver, entry);
        Words arguments = new TapedWords(entry, tapes, this::future).arguments(type);
        Promise<?> unread = type.hasFuture() ? new Promise<>(channel.sender, -1, "", "") : null;
        return new Request(
                channel.sender,
                nameOf(channel.sender),
                type,
                isKeyed ? new Decoder(arguments).key(type) : 0,
                arguments,
                unread);
    }

    private void drain(TapedChannel channel, Lane lane, Motion motion) {
        standIn(channel, motion, () -> {
            for (Request request; (request = lane.poll(() -> drain(channel, lane, motion))) != null; ) {
                receive(request, channel);
            }
        });
    }

    private void receive(Request request, TapedChannel channel) {
        int index = channel.taken();
        Promise<?> promise = request.promise();
        if (!channel.hasMore()
                && (troubled.halted().get(channel.receiver)
                        || troubled.waiting().get(channel.receiver))) {
            firstUnservedKeys.putIfAbsent(channel, request.key());
            return;
        }
        if (!channel.hasMore() || !channel.take().is(request)) {
            wrongRequests.putIfAbsent(
                    channel,
                    request.senderName() + " sends " + nameOf(channel.receiver)
                            + " another request than that one's tape has, as its request " + (index + 1) + " to it");
        } else if (promise != null) {
            channel.replyTo(index).ifPresent(reply -> promise.fill(new TapedWords(reply, tapes, this::future).reply()));
        }
    }

    private void standIn(TapedChannel channel, Motion motion, Runnable work) {
        motion.start(() -> {
            try {
                work.run();
                motion.pause();
            } catch (RuntimeException | Error e) {
                motion.abort("the tape of " + nameOf(channel.receiver), e);
            }
        });
    }

    private static Lane laneOf(TapedChannel channel, Run run) {
        return Objects.requireNonNull(run.object(channel.receiver).mailbox.laneFrom(channel.sender));
    }

    private RequestType typeOf(int object, TapeEntry request) {
        Map<Integer, RequestType> types = typesByNumber.computeIfAbsent(
                program.objects().get(object).type(),
                type -> requestTypes.of(type).values().stream()
                        .collect(Collectors.toMap(RequestType::number, one -> one, (one, _) -> one)));
        return Optional.ofNullable(types.get(request.method())).orElseThrow();
    }

    private String nameOf(int object) {
        return program.objects().get(object).name();
    }
}
