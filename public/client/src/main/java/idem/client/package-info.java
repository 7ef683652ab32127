/**
 * Submits runs to a cluster, and follows them, from any program on Java 17 or later. Start with {@link
 * idem.client.IdemClient}.
 *
 * <p>Checking a program changes its JVM's flags, locale and time zone. So the work is done by the {@code idem} command,
 * in a subprocess, and the calling JVM is left as it was.
 */
package idem.client;
