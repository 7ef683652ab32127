# One full disk starved the repair of the others

**Found by** a tester of the operator's tools.

**How it showed.** One disk of three was full, and another was replaced by an empty one. Repair copied a few hundred of 1,500 results and stopped, so 432 stayed on one disk. The full node fetched results and threw them away without pause.

**Cause.** Each round began again at the first blob. Those that lacked only the full disk's copy were sent there every time, and used up the round.

**Fix.** A blob whose last copy failed, for whatever reason, goes behind all others, and such blobs take turns. A disk that could not write a copy is sent none for 5 s.

**Test.** `RepairerTest.copiesThatKeepFailingDoNotStarveTheOthers` and `aFullDiskIsNotMadeToFetchEveryResultInVain`.

**Cost.** A disk that has room again waits up to 5 s longer for its copies.
