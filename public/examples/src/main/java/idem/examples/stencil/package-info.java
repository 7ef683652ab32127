/** A cyclic grid whose cells each run one long method that blocks at every step. */
package idem.examples.stencil;
