# A drain or a removal could pass with a result on only one machine that stays

**Found by** an independent review of the manual's limits.

**How it showed.** Of three machines, one was drained. A second was down for a while, so results were saved on the drained one and the third. Once the second was back, another `drain`, or a `remove`, could pass before repair had copied those.

**Cause.** The audit looks only at what the leaving disk's last scan found, since later results are saved on two machines that stay. That is not so while one of those is down. The audit allowed for that only if it happened to be asked during the outage.

**Fix.** It also counts each blob that the ledger has on the leaving disk and on too few live machines that stay (`ReplicationPolicy.outlastsDrains`), and waits for entries that were proposed before the last change of any server. That replaces its note of the outage.

**Test.** `DurabilityTest.aDrainThatIsAskedAgainWaitsForWhatWasSavedWhileAMachineThatStaysWasDown`.

**What is no bug.** A node that is drained and still votes counts towards a majority, and its disk is expected back, so a result on it and one other is saved as any is while a third is down. Only `remove` gives a disk up.
Refusing such saves would stop a cluster with two of three voters up. A result that stays on a bare majority while disks are nearly full also has all the copies that are promised.

**Cost.** None to speak of.
