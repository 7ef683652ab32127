/** Ground-up losses: each item's distribution of damage in an event, its moments, and samples from Oasis's generators. */
package idem.oasis.sampling;
