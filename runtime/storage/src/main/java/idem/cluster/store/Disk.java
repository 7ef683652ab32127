package idem.cluster.store;

import idem.cluster.transport.Address;

/**
 * One node's data folder.
 *
 * @param id never reused: a folder that is wiped comes back as another disk
 * @param machine disks on the same machine fail together, so they never hold copies of the same blob
 */
public record Disk(int id, Address address, String machine) {}
