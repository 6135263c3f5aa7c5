# A renewed certificate that was seen a moment too early was never taken up

Ids: a17. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A CA started a certificate at the instant of its issue, and the machine's clock was a little behind. The old certificate stayed in use until it expired, and then every new connection failed.

**Cause.** A folder remembered the files that it had refused, and tried again only when they changed.

**Fix.** Files that were refused are tried again at each look, which is at most once a second. That also covers a CA that is not yet valid. The warning is still logged once.

**Cost.** One verification a second, while a folder that is in use has bad files.

**Test.** `TestARenewedCertificateIsTakenUpOnceItIsValid` in `internal/net/certs/folder_test.go`.
