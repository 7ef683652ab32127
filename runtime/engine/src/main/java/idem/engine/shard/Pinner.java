package idem.engine.shard;

import static java.util.function.Predicate.not;

import idem.engine.futures.FutureName;
import idem.engine.futures.Pin;
import java.util.List;
import java.util.Set;

/** Tells the homes of futures which values a shard's checkpoint needs, so that a commit does not let them forget those. */
final class Pinner {
    private final ShardParts parts;

    Pinner(ShardParts parts) {
        this.parts = parts;
    }

    void pin(int epoch, Set<FutureName> valuesInUse) {
        Set<FutureName> names = parts.links.unresolvedInFlight(epoch);
        names.removeIf(this::isHomeOf);
        names.addAll(parts.futures.wanted());
        valuesInUse.stream().filter(not(parts.futures::isIndirect)).forEach(names::add);
        names.addAll(parts.subscriptions.foreseen(parts.futures));
        for (Pin pin :
                Pin.covering(names, epoch, name -> parts.futures.isWanted(name) ? Pin.Kind.LACKING : Pin.Kind.HELD)) {
            if (isHomeOf(pin.first())) {
                parts.subscriptions.pin(pin);
            } else if (parts.world.relay().isFirstWith(pin)) {
                sendBeforeSeal(pin);
            }
        }
        // No shard can send these for another, since each withdraws its own.
        List<FutureName> indirect =
                valuesInUse.stream().filter(not(names::contains)).toList();
        for (Pin pin : Pin.covering(indirect, epoch, _ -> Pin.Kind.INDIRECT)) {
            sendBeforeSeal(pin);
            parts.subscriptions.sentIndirect(pin);
        }
    }

    void withdraw() {
        List<FutureName> needless = parts.subscriptions.withdraw(parts.futures);
        if (needless.isEmpty()) {
            return;
        }
        for (Pin pin : Pin.covering(needless, parts.links.checkpointed(), _ -> Pin.Kind.WITHDRAWN)) {
            int home = parts.homeOf(pin.first());
            parts.assembler.pin(home, pin);
            parts.assembler.hurry(home);
        }
    }

    /** Receivers are slow to ack, so until the seal most batches seem to be in flight. Only pins that travel can't wait for it. */
    void pinOwnInFlight(int epoch) {
        List<FutureName> own = parts.links.unresolvedInFlight(epoch).stream()
                .filter(this::isHomeOf)
                .toList();
        Pin.covering(own, epoch, _ -> Pin.Kind.HELD).forEach(parts.subscriptions::pin);
    }

    private void sendBeforeSeal(Pin pin) {
        int home = parts.homeOf(pin.first());
        parts.assembler.pin(home, pin);
        parts.links.confirmBeforeSeal(home);
    }

    private boolean isHomeOf(FutureName name) {
        return parts.homeOf(name) == parts.index;
    }
}
