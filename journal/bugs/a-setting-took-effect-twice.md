# A setting took effect twice, and undid a later one

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code, and shown by a model-run check from outside.

**How it showed.** The answer of etcd to one `rowlock table` was lost, while another set the same table. Readers saw the first budget, the second, and then the first for good.

**Cause.** A write to etcd is sent again if it gets no answer. When the copy failed its condition, `ChangeTable` took that to mean that nothing was written, and began again. `rowlock coordinators` and `move-coordinator` had the same loop.

**Fix.** `Store.Write` says whether a refused write was sent more than once. If so, and the setting now differs, the command fails and says that another change is in force.

**Cost.** Such a command must be repeated, even if its write had never arrived.

**Test.** `TestASettingWhoseAnswerWasLostIsNotMadeAgainOverALaterOne` in `internal/cluster/placement`.
