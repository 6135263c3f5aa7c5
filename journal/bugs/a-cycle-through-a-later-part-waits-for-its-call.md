# A cycle through a later part of a transaction's only call stands until the call gets there

Ids: none (found later). State: fixed.

**Found by** the protocol's model. A scene then showed it in the product.

**How it shows.** A transaction's only call is a `LockAll` for x, y and z. It has x, and waits for y. The holder of z then asks for x, and waits for as long as the call keeps x, although the call will have to give x back when it comes to z. A call that has stepped aside three times keeps x for as long as y is held.

**Cause.** Under the default lease such a call leaves no shadow at its later parts, so no owner knows that it needs z.

**Fix.** It leaves shadows once it is 0.5 s old and still holds a part. Shadows for every call after 100 ms would cost a request and lock memory for each part of each call in a jam, and most of those have given their parts back by then.

**Test.** `TestACycleThroughALaterPartOfAnOnlyCallEndsInTimeWithNoVictim` in `lab/sim/world`.
