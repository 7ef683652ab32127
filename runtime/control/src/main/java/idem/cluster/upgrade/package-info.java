/**
 * Brings the data of earlier builds into the current format. Nothing outside this package knows an earlier layout. Records of format 4 and
 * later are read as they are, so each field that an earlier log lacks says what its absence means.
 *
 * <p>It goes from bytes to bytes, by its own descriptions of both, and so does not change when today's records are renamed or
 * grow. {@link idem.cluster.upgrade.Importer} converts a data folder, and {@link idem.cluster.upgrade.OldRecords} the few
 * records that can't be converted where they lie.
 */
package idem.cluster.upgrade;
