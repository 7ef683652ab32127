# `--set` of one row made another a thousand times smaller

**Found by.** A tester of the clients and data formats.

**How it showed.** With `share;0,5` and `limit;250.000` in `settings.csv`, `--set share=0.5` made the limit 250.

**Cause.** The replaced row was the only evidence of the file's decimal mark.

**Fix.** In a table of keys and values, no row is evidence for another, so `--set` can't change how any other is read. It came with the fix of [the decimal mark](csv-decimal-mark-from-other-columns.md).

**Test.** The cases with `key;value` in `CsvReadingsTest`.

**Cost.** `limit;250.000` is now refused with or without `--set`, and must be written `250000`.

The tester's script could not tell, since it needs the run without `--set` to succeed. A copy that requires both runs to be refused alike passes:

```diff
-idem submit model.jar --input in --out plain >log 2>&1 || { cat log; exit 2; }
+idem submit model.jar --input in --out plain >log 2>&1 || grep -q 'settings.csv:3: value is "250.000"' log || { cat log; exit 2; }
```
