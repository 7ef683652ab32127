package idem.examples.oasis;

import idem.api.Csv;

/** A row of {@code fm_profile.csv}. Each known calculation rule is a special case of rule 2, and pays nothing of nothing. */
record Layer(double deductible, double attachment, double limit, double share) {
    private static final int LAYER_WITH_SHARE = 2;
    private static final int DEDUCTIBLE_ONLY = 12;
    private static final int NO_TERMS = 100;

    static Layer read(Csv row) {
        return switch (row.integer("calcrule_id", Integer.MIN_VALUE, Integer.MAX_VALUE)) {
            case LAYER_WITH_SHARE ->
                new Layer(
                        amount(row, "deductible1"),
                        amount(row, "attachment1"),
                        amount(row, "limit1"),
                        row.unsigned("share1", 1));
            case DEDUCTIBLE_ONLY -> new Layer(amount(row, "deductible1"), 0, Double.POSITIVE_INFINITY, 1);
            case NO_TERMS -> new Layer(0, 0, Double.POSITIVE_INFINITY, 1);
            default -> throw row.mustBe("calcrule_id", "a calculation rule that this model knows (2, 12 or 100)");
        };
    }

    double pay(double loss) {
        return Math.min(Math.max(loss - deductible - attachment, 0), limit) * share;
    }

    private static double amount(Csv row, String column) {
        return row.unsigned(column, Double.MAX_VALUE);
    }
}
