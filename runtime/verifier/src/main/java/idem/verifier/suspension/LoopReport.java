package idem.verifier.suspension;

import idem.verifier.vectorizer.LoopVerdict;

/**
 * What becomes of one of a program's loops in a node.
 *
 * @param method as {@code Sampler.meanDamage}
 * @param location of the loop's head, as {@code Sampler.java:33}
 */
public record LoopReport(String method, String location, LoopVerdict verdict) {}
