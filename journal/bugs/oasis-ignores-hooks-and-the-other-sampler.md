# `oasis` passed over a model's hooks, and Oasis's other sampler

**Found by** an independent review, by reading. The other cases came from going through every option of OasisLMF `5de99c0`'s steps, and the schemas of its two settings files.

**How it showed.** Each of these folders ran with exit code 0, and gave the losses that it gives without the setting. What Oasis does was read in its source, and not run.

| in `oasislmf.json`, or a model's `computation_settings` | what Oasis does |
| --- | --- |
| `gulmc` as `false`, or as a word such as `"no"` | It samples with `gulpy`. |
| `net_ri` as `false` | It gives what reinsurance takes of given losses, rather than what is left. |
| The four hooks, `model_package_dir`, and a `base_df_engine` or `model_df_engine` of the model's | It runs that code, which can change any table or result. |
| `user_data_dir` | It adds those files to the model's. |
| An option's name in capitals | It ignores the capitals. |
| `analysis_settings_json`, or its old name, with another file | It takes that file. |
| No allocation rule | It takes rule 0, where `oasis` takes 1. |

**Cause.** The list of options that change losses was incomplete, and `false` always counted as not set.

**Fix.** `OtherSettings` refuses each by name. The missing rule is refused only where rules 0 and 1 can differ. Taking 0 there instead would have changed released results without a word.

The remaining options need no refusal. They shape the tables before `oasis` gets them (lookups, OED files and filters, currencies, groups, disaggregation), say where the tables are, check them,
add labels to the reports, or set processes, caches and logs. Unknown analysis settings were already refused. Oasis also takes a sampler that it finds on its `PATH` under the model's name, which no folder can show.

**Tests.** In `ReportsTest`: `anotherSamplerOrAModelsOwnCodeIsNotPassedOver`, `otherAnalysisSettingsThanOasisWouldTakeAreRefused`, `oasissOwnDefaultForSeveralPerilsIsNotPassedOver` and `norIsItForDamageAboveTheValue`.

**Cost.** A hook that had already shaped the tables is refused too, since the folder does not show that it ran. Its line must be removed.
