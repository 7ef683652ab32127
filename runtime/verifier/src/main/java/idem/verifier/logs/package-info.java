/** What a program logs, in the form in which both executors hand it on. No result depends on any of it. */
package idem.verifier.logs;
