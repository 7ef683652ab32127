/** A check of the promises from outside, which shares no program, fault schedule or checker with the other tests. */
package idem.audit;
