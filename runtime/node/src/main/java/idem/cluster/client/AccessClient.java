package idem.cluster.client;

import idem.cluster.access.Change;
import idem.cluster.access.ChangeIds;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Signed;
import idem.cluster.transport.Transport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The part of a {@link ClusterClient} that deals with certificates and with the log of changes. */
public final class AccessClient {
    private final LeaderClient line;
    private final Calls calls;
    private final Transport transport;

    AccessClient(LeaderClient line, Transport transport) {
        this.line = line;
        this.calls = new Calls(transport);
        this.transport = transport;
    }

    /** Has the cluster log that a certificate has been issued. */
    public void noteIssued(Principal holder) {
        line.ask(new Request.NoteIssued(holder.serial(), holder.name(), holder.role()), Reply.Done.class);
    }

    /** Returns once a majority of the voters has synced the revocation. */
    public void revoke(String serial) {
        line.ask(new Request.Revoke(serial), Reply.Done.class);
        transport.revocations().addOwn(serial);
    }

    /** Returns the serials that the leader knows to be revoked. It sends them before its first answer. */
    public Set<String> revoked() {
        line.status();
        return transport.revocations().serials();
    }

    /** See {@link Request.SignHolds}. */
    public Signed signHolds(Request.SignHolds request) {
        return line.signHolds(request);
    }

    /** Lists the changes that any live server knows of, the latest last. */
    public List<Change> changes() {
        ClusterStatus status = line.status();
        List<NodeRecord> servers =
                status.live().stream().filter(node -> !node.who().worker()).toList();
        Set<Change> records = new HashSet<>();
        // The leader has nearly all, which the others then need not send.
        read(
                servers.stream()
                        .filter(node -> node.address().equals(status.leader().address()))
                        .toList(),
                records);
        List<Address> answered = read(servers, records);
        if (status.voters().stream().filter(answered::contains).count()
                <= status.voters().size() / 2) {
            throw new ClusterException(
                    "too few of the voters sent their logs of changes, so some changes may be missing; try again");
        }
        return Change.latestOfEach(records);
    }

    /** Adds to the records, and returns the nodes that have sent all of theirs. */
    private List<Address> read(List<NodeRecord> nodes, Set<Change> records) {
        List<Address> finished = new ArrayList<>();
        List<NodeRecord> unfinished = new ArrayList<>(nodes);
        while (!unfinished.isEmpty()) {
            var request = new Request.ReadChanges(ChangeIds.NONE.plus(records));
            Map<NodeRecord, Reply.Changes> pages =
                    ScatterGather.ask(calls, unfinished, request, Reply.Changes.class, Timeouts.SLOW_ANSWER);
            unfinished.clear();
            pages.forEach((node, page) -> {
                records.addAll(page.records());
                var _ = page.records().isEmpty() ? finished.add(node.address()) : unfinished.add(node);
            });
        }
        return finished;
    }
}
