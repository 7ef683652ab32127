package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.engine.calls.Protocol;
import idem.engine.plan.LoadedProgram;
import idem.engine.skipping.Examiner;
import idem.engine.skipping.Feeder;
import idem.engine.skipping.HubGuard;
import idem.engine.skipping.Profile;
import idem.engine.skipping.Profiler;
import idem.engine.skipping.Role;
import idem.engine.skipping.Skips;
import idem.engine.skipping.TapeDeck;
import idem.engine.skipping.TapeReader;
import idem.engine.skipping.Taping;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.program.ObjectIds;
import java.util.List;
import java.util.stream.Stream;

/** Gives each wired object the part in {@linkplain idem.engine.skipping skipping} that its plan has for it. */
final class TapeRoles {
    private TapeRoles() {}

    /** Call it once an object has its name and its type. */
    static void assign(ActiveObject object, Population population) {
        LoadedProgram program = population.program();
        Taping taping = program.taping();
        Skips skips = program.skips();
        if (ObjectIds.isChild(object.id)) {
            return;
        }
        int id = (int) object.id;
        Protocol protocol = requireNonNull(object.protocol);
        TapeDeck deck = population.deck;
        if (taping != null) {
            object.profiler = new Profiler(id, object.name(), protocol, object.inboxes, taping, deck);
        }
        Skips.Cue cue = skips == null ? null : skips.cues().get(id);
        if (skips == null || cue == null) {
            return;
        }
        var tape = new TapeReader(deck, object.name(), cue.tape(), cue.words(), object);
        if (skips.roleOf(id) == Role.EXAMINES) {
            var receiver = new Examiner.Receiver(object.name(), object.slot, object.inboxes, object.merge);
            object.examiner = new Examiner(receiver, skips, cue, deck, tape);
            return;
        } else if (skips.isSkipped(id)) {
            object.player = new TapePlayer(object, skips, tape);
            return;
        }
        object.feeder = new Feeder(
                new Feeder.Receiver(id, object.name(), protocol, object),
                skips,
                cue,
                population.sends(),
                deck,
                tape,
                cue.isHub() ? new HubGuard(object.name(), skips, program.values(), deck, tape) : null);
    }

    static void write(ActiveObject object, ImageWriter out) {
        if (object.profiler != null) {
            object.profiler.write(out);
        } else if (object.feeder != null) {
            object.feeder.write(out);
        } else if (object.examiner != null) {
            object.examiner.write(out);
        } else if (object.player != null) {
            out.writeLong(object.player.tape().position());
        }
    }

    static void read(ActiveObject object, ImageReader in) {
        if (object.profiler != null) {
            object.profiler.read(in);
        } else if (object.feeder != null) {
            object.feeder.read(in);
        } else if (object.examiner != null) {
            object.examiner.read(in);
        } else if (object.player != null) {
            object.player.tape().seek(in.readLong());
        }
    }

    /** Says whether an object at rest has had all that its tape has for it. */
    static boolean isSatisfied(ActiveObject object) {
        return (object.feeder == null || object.feeder.isDone())
                && (object.examiner == null || object.examiner.isSatisfied());
    }

    /** Returns the shard's part of the run's profiles, which is empty unless it has any. The run must have ended. */
    static byte[] profilesOf(Population population) {
        List<Profile> profiles = population.objects().stream()
                .flatMap(object -> Stream.ofNullable(object.profiler).map(profiler -> profiler.finish(object.merge)))
                .toList();
        return profiles.isEmpty() ? new byte[0] : population.deck.finish(profiles);
    }
}
