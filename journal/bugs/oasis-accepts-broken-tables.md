# `oasis` took repeated and missing rows

**Found by.** An independent review.

**How it showed.** A repeated link, footprint row or vulnerability row doubled the insured loss, and a missing row of terms took
it to 0.

**Cause.** Nothing checked that those tables fit together.

**Fix.** `Distributions` refuses a repeated bin, and probabilities that don't add up to 1. `Programme` requires that each item and
lower node feeds exactly one node, that terms belong to a node, and that a node's layers count from 1. `tiv` and `share1` are
bounded. Rows whose loss leaves sound tables can't be missed: the last layer of a top node, an occurrence, or a whole
distribution. An occurrence that is listed twice counts twice, as in Oasis.

**Test.** `MeanLossesTest.aBadRowIsRefusedWithItsLine`, `aMissingRowIsRefused` and `termsWithoutAnyLinksAreRefused`.
`anEmptyTableGivesNoInsuredLoss` required a loss of 0 for terms without any links, which is this bug; it now empties both tables.

**Cost.** The wiring remembers the footprint rows that it uses, while it reads them; not measured.
