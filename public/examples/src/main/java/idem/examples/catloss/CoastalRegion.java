package idem.examples.catloss;

import idem.api.Future;

/** Has each policy within an event's radius assess it, at an intensity that falls with distance. */
record CoastalRegion(Policy[] policies, double[] positions) implements Region {
    @Override
    public void strike(int event, int year, double position, double radius, double severity, Future<Double> index) {
        for (int i = 0; i < policies.length; i++) {
            double distance = Math.abs(positions[i] - position);
            if (distance < radius) {
                policies[i].assess(event, year, severity * (1 - distance / radius), index);
            }
        }
    }

    @Override
    public void endPeriod(int nextEvent) {
        for (Policy policy : policies) {
            policy.endPeriod(nextEvent);
        }
    }
}
