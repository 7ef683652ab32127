package idem.cli.report;

import idem.cluster.transport.Principal;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/**
 * Some certificates, a line each.
 *
 * @param revoked serials
 */
public record CertificateList(List<Principal> holders, Set<String> revoked) {
    public String text() {
        Table table = new Table("name", "role", "serial", "expires", "state", "places");
        holders.forEach(one -> table.add(
                one.name(),
                one.role().word(),
                one.serial(),
                one.expiry().toString(),
                stateOf(one),
                String.join(",", one.places())));
        return holders.isEmpty()
                ? "no certificates"
                : Table.text(table.lines(holders.size()).stream().skip(1).toList());
    }

    public Json json() {
        return new Json().put("certificates", holders.stream().map(this::json).toList());
    }

    private Json json(Principal holder) {
        return new Json()
                .put("name", holder.name())
                .put("role", holder.role().word())
                .put("serial", holder.serial())
                .put("expires_ms", holder.expiry().toEpochMilli())
                .put("state", stateOf(holder))
                .put("input_places", holder.places());
    }

    private String stateOf(Principal holder) {
        return revoked.contains(holder.serial())
                ? "revoked"
                : holder.expiry().isAfter(Instant.now()) ? "valid" : "expired";
    }
}
