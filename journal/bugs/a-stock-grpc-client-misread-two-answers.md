# A stock gRPC client misread two answers

Ids: none (found later). State: fixed.

**Found by** a model-run check with grpc-go at its defaults. The project's tests had used only connect's client, which takes any size and reads a 404 itself.

**How it showed.** A `LockAll` of 1,000 requests beside 16 ranges with 200-byte keys failed with `RESOURCE_EXHAUSTED`, though its locks were held. An unknown method failed with `INTERNAL`.

**Cause.** Each grant repeats its table's ranges, so the answer had 6.7 MB, and the library takes 4 MiB. The unknown method got the mux's page of text, with no trailers.

**Fix.** The grants of one answer show 1 MiB of ranges, and later ones set `ranges_omitted`. The only other answer that could pass 4 MiB is that of a `LockAvailable` on a sharded table, at 25 bytes for a key that took 6 to ask for. It is now refused beforehand above 150,000 keys. A gRPC call of a method that the node does not have gets `UNIMPLEMENTED`.

**Other options.** To show ranges only in a table's first grant would have changed small answers too, and a call may name 1,024 tables. To refuse the `LockAll` beforehand needs the ranges, which are known only once it is granted.

**A wrong guess.** The fences of a sharded table seemed able to overflow an answer too. But a key takes at least four bytes to ask for, so they come to 2.4 MB at most.

**Tests.** `TestAStockClientCanReadTheAnswerToAWideLockAll`, `TestALockAvailableWhoseAnswerCouldBeTooLongIsRefused` and `TestAnUnknownMethodIsUnimplemented` in `internal/node/gateway`.
