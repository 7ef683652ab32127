# `oasis` passed over the model's settings

**Found by** a tester of the clients and connectors, who read OasisLMF `5de99c0`.

**How it showed.** A model's `model_settings.json` gave a default event set, an allocation rule or a number of samples, and the analysis settings were silent.
`oasis` saved the losses of other events, of another rule, or no samples, with exit code 0: 600 a year where Oasis's rules give 100 or 300.

**Cause.** Only tables were refused if unread. Of the JSON files, a model run looked at the analysis settings and at `oasislmf.json`, and the other two kinds of run at neither.

**Fix.** `OtherSettings` refuses each such default by name, and the options of `oasislmf.json` in every kind of run. A model's own sampler and dynamic footprints now count among those options.
The defaults are not applied: Oasis applies them only if its command line names the file, which the folder does not tell.
A model's other parameters go only to its own code, so they are passed over.

**Tests.** `ReportsTest.aDefaultOfTheModelsIsNotPassedOver`, `theModelsSettingsMayHaveAnyName` and `FinancialModuleTest.anOptionInOasissOwnConfigurationIsNotPassedOver`.

**Cost.** Such a folder needs the setting repeated in its analysis settings.

A tester of this fix found that a model's options were still passed over in a run without analysis settings. Every kind of run now refuses them (`ReportsTest.norIsAnOptionOfTheModelsInARunWithoutAnalysisSettings`).
