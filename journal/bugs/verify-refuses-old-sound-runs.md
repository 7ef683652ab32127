# `verify` can't confirm some sound runs of an earlier release

**Found by.** A review of the documents, which had it as a limit.

**How it shows.** A pipeline that sums a range ran on 0.3.0. This build gives its result the same bytes, says so, and exits with 1, since all 35 objects have other histories.
Runs of 0.2.0 that sent a sorted map, drew certain random numbers or misread a table differ too, some also in their results.

**Cause.** The collections, the reader of tables and the rewrites are part of what a run computes, and come from the build that verifies. Each difference is the price of a fix for a wrong answer.

**What was tried.**

| way | outcome |
| --- | --- |
| Pass a record whose results agree, if it names another build. | It was built for the bundled examples, and [passed an edited manifest](verify-passes-an-edited-example-manifest.md), since the manifest's author chooses the build that it names. |
| Repeat what the earlier build did. | It is done for [the merge of settings](released-runs-fail-verify-after-the-upgrade.md), where a hash in the manifest shows that the repeat is exact. |
| Do that for the collections and tables. | This was only weighed. Neither the manifest nor the archive has those classes, so each build would carry all earlier ones. It would then call a run identical that has one of their wrong totals. |

**Open** under this page's name. `EarlierBuildsTest.aPipelineOfTheLastReleaseIsConfirmed` is expected to fail.
