/** A run's record, and how it is held against the reference. {@code docs/verifying.md} is the user's guide. */
package idem.cli.manifest;
