/** Reads a model and a portfolio into values, in which everything is numbered from 0 and held in flat arrays. */
package idem.oasis.model;
