# A million policies on 64 machines

**Problem.** On one machine, [`million-short`](million-profile.md) goes at the pace of one disk. At `148dd80a` it took 2,600 core-seconds and 337 s there, with the right bytes, on four nodes of
8 cores and 12 GiB, while the machine had nearly three times as much work as cores. That says nothing of the hubs or of the links.

## First run
**Question.** On 64 machines of eight cores, does `million` finish under the standard faults, and what does its path wait for?
