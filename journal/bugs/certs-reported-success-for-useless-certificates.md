# `rowlock certs` could report success and leave certificates that nothing accepts

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Two `rowlock certs ca` commands ran at once in one folder. In four tries of ten, `ca.crt` then held one CA and `ca.key` the other, and no certificate that was issued afterwards could be verified.
Also, `rowlock certs node` took an empty `--host`, as from a variable that was not set, or one such as `[::1]` or `a, b`. Renewing a node's certificate in that way replaced a good one with one that no dial matches.

**Cause.** Both commands wrote the same two files, with nothing to keep them apart. Whatever was no IP address was taken for a name.

**Fix.** `rowlock certs ca` holds the folder while it runs, and a second is refused. Such hosts are refused.

**Cost.** The CA's folder has an empty file called `lock`.

**Test.** `TestOnlyOneCommandAtATimeChangesACA` and `TestANodesCertificateIsIssuedOnlyForHostsThatCanMatch` in `cmd/rowlock/certs_test.go`.
