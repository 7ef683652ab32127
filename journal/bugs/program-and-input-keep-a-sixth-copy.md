# A run's plan and small input kept a sixth copy, which is no bug

**Found by** a tester of the promises, on seven nodes, 200 s after the last of many equal runs.

**Evidence.** One job was submitted seven times to seven node processes, each time with another node down. After 90 s, four blobs had six or seven copies: the input file, which the wiring read, and three compressed blobs, as plans and packs are.
No index named any of them. The results, the outcome, the jar and the input's hashes had five each.

**Why it is no bug.** Nothing needs those blobs once their runs have ended, so they are garbage, and only what is needed gets trimmed. Each submission had put them on the nodes that were up. Garbage stays for half an hour, as documented.
When the files were dated an hour back and the nodes restarted, every copy of them went within a minute, and the rest stayed.
