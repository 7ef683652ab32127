/** Real nodes on disks that fill up, fail, lose power and rot. */
package idem.cluster.disks;
