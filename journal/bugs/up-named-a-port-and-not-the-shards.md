# `rowlock up` named a taken port, and not the wrong number of shards

Ids: none (found later). State: fixed.

**Found by** CI at fe4cc8cd, in `TestAMistakeGetsOneClearLine`.

**Cause.** `up` claimed a stopped cluster's ports, and started its nodes, before it compared `--shards`. Another test had taken those ports meanwhile.

**Fix.** It first compares the flag with the folder.

**Test.** `TestOtherShardsAreRefusedThoughThePortsAreTaken` in `lab/local`.
