# `oasis` takes what a run's folder shows was applied

**The problem.** An independent review ran `oasis` on the folder that OasisLMF `5de99c0` had made for PiWind. It exited with 0 and gave an insured average of 28,990 where Oasis gave 35,284, and no sampled rows.
The guards looked for `oasislmf.json` and the model's settings, and a run's folder has neither. Its options are in `run_kernel.sh`, and the model's defaults in `output/analysis_settings.json`.

**Every default, against Oasis's source at that commit.**

| option | Oasis | `oasis` before | now, in a run's folder |
| --- | --- | --- | --- |
| samples | the model's default, or an error | 0 | taken, or asked for; see [the review](review-of-values-tables-and-s3.md) for other folders |
| rule for perils | 0 | 1 | taken, or asked for |
| generator, folding, the two other rules | 2, off, 2 and 3 | the same, whatever the run had used | taken, or asked for |
| threshold | 0 | the same | taken |
| sets of events, footprints and so on | the model's default | the table without a suffix | taken |
| peril filter, dynamic footprint, another sampler | off, unless the command line says otherwise | not seen | refused |
| `return_period_file`, `parquet_format`, `pla` | off | the same | |

**Options.**

- *Make Oasis's rule 0 the default.* It would change the results of every folder that follows the manual, and PiWind's published results need rule 1.
- *Always ask for the rule.* It breaks the same folders, and misses a run with another generator.
- *Read the script.* Chosen. Only the words of `gulmc` and `fmpy` are read, and an unknown option of `gulmc` is refused.

A run's folder that has lost its script is asked even for options whose default is Oasis's, since a command line may have changed them. The refusal spells out the `--set` options.
A folder in which Oasis has only written the tables is not a run's: nothing was applied there, so it keeps the defaults, and the run prints them.

The applied settings are read only for what the user's leave open. Refusing their other members too would trap a user who has removed one from their own file, as a refusal told them to.

**What was tried.** Oasis itself was not run for this change. The 588 scripts that its own tests expect were read: 551 gave their options, 33 were refused for amplifying losses, and 4 for not running `gulmc`.
PiWind's `case_5`, with one such script and with its samples and sets only in `output/`, gave the published insured averages.

**Test.** `RunFolderTest`.
