# `oasis` passed over `coverage_buildings`, and any other table that it did not know

**Found by.** An independent review.

**How it showed.** Four buildings of 1,000 that each lose half gave a loss of 500, with exit code 0. A footprint that was split
into two files gave the losses of the first.

**Cause.** The program had a list of tables to refuse. Oasis added a table, and the list did not have it.

**Fix.** The list is turned around: a table is refused unless it is read, or is known to leave the losses as they are. A coverage's
value is multiplied by its positive `n_building`. A negative count asks for each building's own site terms, which the program can't
apply, so that is refused.

**Test.** `MeanLossesTest.aCoverageLosesAsMuchAsAllItsBuildings`, `buildingCountsThatCannotBeAppliedAreRefused` and
`aTableThatIsNotKnownToBeHarmlessIsRefused`. Each failed without the fix.

**Cost.** A folder with a stray table no longer runs until that table is moved out.
