package idem.cluster.transport;

/** One of the two ways to a peer. */
public record Route(Address address, Lane lane) {
    @Override
    public String toString() {
        return address.toString();
    }
}
