/**
 * The program that an idle node runs against itself, so that the JIT has compiled the runtime before a real run needs
 * it. The check loads these classes as it would a user's, so they see only the API.
 */
package idem.cluster.warmup;
