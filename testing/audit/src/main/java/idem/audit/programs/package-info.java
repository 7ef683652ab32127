/** Programs in which any request that is lost, repeated or served out of turn changes a result. */
package idem.audit.programs;
