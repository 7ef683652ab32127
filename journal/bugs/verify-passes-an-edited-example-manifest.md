# `verify` passed any histories for an example whose code hash was edited

**Found by.** An independent review.

**How it showed.** With another hash in the `program` line of a bundled example, `verify` said `same results` and exited with 0, whatever the histories were.

**Cause.** The manifest alone decided that the example had changed, and so which of its lines were compared.

**Fix.** The caller decides, with `--allow-changed-example`. Without it, every history must repeat, and a manifest that names this build must have its classes.

**Test.** `AlteredRecordsTest.anExampleIsNotExcusedByAClaimThatItHasChanged`. `EarlierBuildsTest` gives the option for its changed example, and also expects 1 without it.

**Cost.** An earlier release's run of an example whose histories have changed needs the option.
