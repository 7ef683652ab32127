package idem.bench.faults;

import idem.cluster.local.FaultInjector;
import idem.cluster.local.LocalNode;
import idem.cluster.transport.Address;
import idem.cluster.transport.Faults;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One node under faults that may overlap. It recovers from each kind when the last of that kind is undone. */
final class Target {
    private final FaultInjector injector;
    private final LocalNode node;
    private final Faults usual;
    private final SickNodes sick;
    private final List<Address> cutTo = new ArrayList<>();
    private final List<Address> cutFrom = new ArrayList<>();
    private int kills;
    private int pauses;

    Target(FaultInjector injector, LocalNode node, Faults usual, SickNodes sick) {
        this.injector = injector;
        this.node = node;
        this.usual = usual;
        this.sick = sick;
    }

    synchronized boolean isAwake() {
        return injector.isAwake(node);
    }

    /** Starts a fault. A cut separates this node from {@code others}. */
    synchronized void suffer(Fault fault, List<Address> others) throws IOException, InterruptedException {
        injector.requireAccountedFor(node);
        switch (fault) {
            case KILL, WIPE, OLD_DISK -> {
                kills++;
                injector.kill(List.of(node));
                if (fault == Fault.WIPE) {
                    injector.wipe(node);
                } else if (fault == Fault.OLD_DISK) {
                    injector.rollBack(node);
                }
            }
            case PAUSE -> {
                pauses++;
                sick.setPaused(node, true);
                injector.pause(List.of(node));
            }
            case CUT, DEAFEN, MUTE -> changeCuts(fault, cuts -> cuts.addAll(others));
            case RESET -> injector.resetConnections(node);
        }
    }

    synchronized void recover(Fault fault, List<Address> others) throws IOException, InterruptedException {
        switch (fault) {
            case KILL, WIPE, OLD_DISK -> {
                if (--kills == 0) {
                    injector.restart(List.of(node));
                }
            }
            case PAUSE -> {
                if (--pauses == 0) {
                    injector.resume(List.of(node));
                    sick.setPaused(node, false);
                }
            }
            case CUT, DEAFEN, MUTE -> changeCuts(fault, cuts -> others.forEach(cuts::remove));
            case RESET -> {}
        }
    }

    synchronized void copyDisk() throws IOException, InterruptedException {
        injector.requireAccountedFor(node);
        sick.setPaused(node, true);
        injector.backUp(node);
        sick.setPaused(node, pauses > 0);
    }

    private void changeCuts(Fault fault, Consumer<List<Address>> change) throws IOException, InterruptedException {
        if (fault != Fault.DEAFEN) {
            change.accept(cutTo);
        }
        if (fault != Fault.MUTE) {
            change.accept(cutFrom);
        }
        injector.setLinks(List.of(node), usual.withCuts(Set.copyOf(cutTo), Set.copyOf(cutFrom)));
    }
}
