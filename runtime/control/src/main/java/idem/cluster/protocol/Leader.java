package idem.cluster.protocol;

import idem.cluster.transport.Address;

/** A node that leads the control group, or did. Of two, the one with the higher term is the later. */
public record Leader(long term, Address address) {}
