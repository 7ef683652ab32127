# `oasis` counted treaties by their folders

**Found by** a tester of the clients and connectors, who read OasisLMF `5de99c0`.

**How it showed.** When Oasis writes its tables again with a treaty fewer, the old last `RI_n/` stays. `oasis` applied it, and saved a net loss of 250 for 500.
A copy that lacked the last folder gave 500 for 250. Both ended with exit code 0.

**Cause.** Oasis runs as many steps as `input/ri_layers.json` lists. `oasis` never read that file.

**Fix.** `Reinsurance` refuses a folder in which the two counts differ.

**Tests.** `FinancialModuleTest.aStepOfReinsuranceThatIsLeftFromEarlierTablesIsRefused` and `ReportsTest.aMissingStepOfReinsuranceIsRefused`.

**Cost.** None.
