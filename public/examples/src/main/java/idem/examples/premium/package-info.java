/** The README's model: a costly simulation, and a cheap price that a setting changes. */
package idem.examples.premium;
