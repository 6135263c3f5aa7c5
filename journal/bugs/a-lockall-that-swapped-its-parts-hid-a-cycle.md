# A LockAll that kept swapping its parts hid a cycle of its transaction

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In one seed of the simulator, with no fault on its way, a cycle of two stood for over 2 s. One member also had a `LockAll` out whose requests passed the budget only together.

**Cause.** The fix in [a-waiting-lockall-holds-keys-outside-the-range.md](a-waiting-lockall-holds-keys-outside-the-range.md) lets such a call give a part back to each bystander, until an owner insists on one. But edges to those parts are hard, so no owner insists, and each swap changed the stamps by which the cycle had to be confirmed.

**Fix.** A transaction's calls also stop swapping once a probe has found it on a cycle.

**Cost.** If it survives that cycle, the call keeps the part until it returns, as it does after an owner has insisted.

**Test.** `TestACycleBesideALockAllThatSwapsItsPartsEndsInTime` in `lab/sim/world/replacement_test.go`.
