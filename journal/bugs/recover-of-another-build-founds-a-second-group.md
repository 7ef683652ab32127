# A recovery took the nodes of another build for dead

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** Two nodes of three were running when the checkout was updated. `idem cluster recover` started the third on the
new build, and founded a second group beside them.

**Cause.** Every failure to ask a node counted as silence, even its objection to the build.

**Fix.** A recovery stops with exit code 2 if any node of this cluster objects to its build or JDK. On a local cluster it asks
before it starts any node. A node of another cluster at an old address still counts as silent.

**Test.** `AdmissionTest.aRecoveryDoesNotTakeANodeOfAnotherBuildForLost`, which fails without the fix.

**Cost.** A node that neither answers nor refuses is waited for once or twice more, for up to ten seconds.
