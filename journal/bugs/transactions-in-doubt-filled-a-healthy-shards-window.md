# Transactions in doubt kept new ones from a shard that was well

Ids: none (found later). State: fixed.

**Found by** a model that read the code for ways to break it, and then shown on real processes. No release had it.

**How it showed.** A client lost touch with one owner, where a thousand of its transactions held locks. Each then made a call to another owner.
From then on no new transaction of that client got a free key there, for as long as the doubt lasted: a lease, or 10 s for mirrored ones.

**Cause.** A call that has been granted does not return while its transaction's other locks are in doubt. Meanwhile it kept its place in its shard's window, and so kept newcomers in the lobby.

**Fix.** Such a call steps aside.

**Test.** `TestTransactionsInDoubtKeepNoNewOneInTheLobby` in `clustertest/admission_test.go`.
