# Ctrl-C or a kill left part of a result under its own name

**Found by.** An independent review.

**How it showed.** Results of 40 MB were left at a few MB, with nothing to mark them.

**Cause.** `OutOption.write` wrote straight to the final name, over whatever was there, and synced nothing.

**Fix.** `WholeFiles` writes a draft, syncs it, and links it into place, which fails if the name is taken, also by one that
differs only in case. The folder is synced before the manifest is written. A file that another client put among the results makes
the command fail. The manifest is replaced in one step, and an earlier one beside `--out` is deleted before the run.

**Test.** `OutOptionTest`, and `TrueRecordsTest.anEarlierManifestDoesNotStayBesideTheResultsOfARunThatStops`. No test cuts the
power.

**Cost.** A sync for each result, on the reference too; not measured. SIGKILL may leave a draft, whose name begins with a dot.
