# `verify` notices some differences that it can't locate

**Found by.** A review of the documents' warnings.

**How it shows.** A difference among children names no child. A differing reply can't always be told from a difference in the next request. One bracket in 65,536 is one too late.
In each case the verdict is `different`, with exit code 1.

**Cause.** The manifest does not hold the answer. What follows is reasoning, and nothing was tried.

- Children are recorded as a sum of `mix(mix(id) + hash)`, and `mix` is one to one. So for any recorded sum and any child, some hash of that child alone gives that sum. Every child fits the record equally well.
- A history is one chained hash, sampled as requests begin. A reply and the next request lie between the same two samples, and a change of either can give the later one.
- A sample has 16 bits, so two hashes that differ have the same sample one time in 65,536. The verdict compares all 64 bits of the last hash.

**Fix.** None is possible in `verify`. It would take a record with a line for each child and a hash for each request, which grows with the run, and changes the manifest's format.
For wired objects, `--audit` keeps such a record, and `verify --part` and `replay` then name the very request or reply.

Two ways that keep the format were weighed later, again only by reasoning. A second run of the reference repeats the first, so it shows nothing of the recorded run.
Subtracting each of the reference's children from the sum would name one that is missing altogether, but its parent's history would then usually differ too. It can't name a child that ran otherwise.

**Open** under this page's name. `VerifyCommandTest.aDifferenceAmongChildrenIsLocatedToo` is expected to fail.
