# Bystanders are refused when a very large exact transaction ends

Ids: x3. State: open.

**How it showed.** With a raised budget, a transaction locked millions of scattered keys, and tens of thousands of calls that may not yield piled up behind it. In two runs of five, about 2% of the transactions on unrelated keys of that table were refused as overload. No key was held twice, and with the default budget it did not happen.

**Cause.** It has not been traced. It may be that of [the jam that outlives its cause](a-jam-outlives-its-cause.md): very many stuck calls are looked at in a short time, and the owner falls behind.

**Fix.** It was not reached.

**Cost.** None yet.

**Test.** It has none of its own, and `TestAJamClearsOnceCommitsAreQuickAgain` in `internal/node/jam_test.go` stands for it. The refusals come from an owner's lack of CPU, which simulated time does not charge for a look, and the runs that showed them needed millions of keys and did so only now and then.
