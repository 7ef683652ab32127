# A result's name could make the client write outside `--out`

**Found by.** An independent review.

**How it showed.** `results --data`, on a folder whose index named a result `../my.txt`, overwrote that file.

**Cause.** Names were checked only where they are published.

**Fix.** `OutOption.write`, which every command uses, refuses any name that `publish` would, and overwrites nothing. Listings
print names without control characters.

**Test.** `OutOptionTest.noNameLeadsOutOfTheFolder`.

**Cost.** None.
