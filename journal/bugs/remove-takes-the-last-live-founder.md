# `cluster remove` took the last founder that was up

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** With one of two founders dead, the other was removed, and no command reached the cluster after that.

**Cause.** The check counted suspected founders among those that stay.

**Fix.** While any founder is live, a live one must stay.

**Test.** `LocalFolderTest.theLastFoundersThatAreUpCanNotBeRemoved`.

**Cost.** None.
