# `oasis` took damage that is an amount, or in days, for a ratio

**Found by.** An independent review.

**How it showed.** Damage of 5,000 to a building of 1,000,000 was a total loss.

**Cause.** `Model` ignored `damage_type`, and accepted any `interpolation`.

**Fix.** It refuses a `damage_type` other than 0 and 1, and a `bin_to` or an `interpolation` above 1. `Tables.refuseOthers`
refuses the tables that Oasis would apply and this model does not, such as `periods` and `lossfactors`. That list is from
knowledge of Oasis's file names; Oasis was not run. `analysis_settings.json` is not read, as the page on the examples says.

**Test.** `MeanLossesTest.damageThatIsAnAmountIsNotTakenForARatio` and `aTableThatWouldChangeTheLossesIsNotPassedOver`.

**Cost.** Such models are refused, and not computed.
