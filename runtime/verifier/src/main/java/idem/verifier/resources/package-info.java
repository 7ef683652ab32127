/**
 * Makes the resources that a program reads part of its code, as constants in generated classes. So whatever sends, hashes or
 * analyses the code covers them too.
 */
package idem.verifier.resources;
