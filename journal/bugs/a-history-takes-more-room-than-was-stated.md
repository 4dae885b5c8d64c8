# A history took far more room than its page said

Status: fixed

**Found by:** an outside test of histories.

**How it showed.** At 1,000 messages a second on 50 topics, each took 61 bytes more than its payload, and not 10.

**Cause.** Each block names its topics, so that damage costs one block, and blocks are cut every few milliseconds.

**Fix.** The page states the true formula. Format 1 cannot share names between blocks, and a block cannot span two syncs.

**Test.** None. Only the page has changed.

**Cost.** None.
