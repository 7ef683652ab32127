package idem.cluster.store;

import idem.cluster.transport.RunSerial;

/** Says which result a blob is. It travels with the blob, so that a disk knows what it holds before any leader does. */
public record ResultLabel(long run, String runIdentity, RunSerial serial, String name) {}
