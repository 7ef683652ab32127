/**
 * A reinsurer's book as a graph of deals, each an active object. Simulated events strike zones, the inward deals that are exposed there
 * pay for them, and outward deals recover from other deals' payments. Each deal reports to its business unit, and each unit to the company.
 */
package idem.examples.deals;
