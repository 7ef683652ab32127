/** What rewritten code calls, and what executors call to treat that code alike. Programs can't name this package. */
package idem.verifier.runtime;
