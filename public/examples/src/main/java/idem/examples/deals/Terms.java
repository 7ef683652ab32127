package idem.examples.deals;

/** What a deal pays of its subject losses. A quota share has no attachment, and an aggregate cover has an annual deductible. */
record Terms(double attachment, double limit, double annualDeductible, double annualLimit, double share) {
    /** Takes whole years, and leaves out the events for which nothing is paid. */
    Losses apply(Losses subject) {
        var paid = new Losses.Builder(subject.size());
        int year = -1;
        double inLayer = 0;
        double used = 0;
        for (int i = 0; i < subject.size(); i++) {
            if (subject.years()[i] != year) {
                year = subject.years()[i];
                inLayer = 0;
                used = 0;
            }
            inLayer += Math.min(Math.max(subject.amounts()[i] - attachment, 0), limit);
            double due = Math.min(Math.max(inLayer - annualDeductible, 0), annualLimit);
            if (due > used) {
                paid.add(subject.events()[i], year, (due - used) * share);
                used = due;
            }
        }
        return paid.build();
    }
}
