/** A program's classes and the platform's, as parsed bytecode, and how the JVM links calls between them. */
package idem.verifier.classes;
