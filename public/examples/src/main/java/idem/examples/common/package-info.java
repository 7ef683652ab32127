/** What several examples share. */
package idem.examples.common;
