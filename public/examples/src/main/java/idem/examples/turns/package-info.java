/** Programs in which only one object can move at a time, so that all their time goes on handing over. */
package idem.examples.turns;
