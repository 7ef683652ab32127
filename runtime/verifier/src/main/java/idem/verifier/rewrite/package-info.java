/** The changes made to a program's classes at load, so that ordinary Java gives the same bits everywhere. */
package idem.verifier.rewrite;
