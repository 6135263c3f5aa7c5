# Dead grantors were never replaced while an external etcd was slow

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** With an etcd that took a quarter of a second over each call, three dead grantors counted as alive for good, so no lease was granted again. It came in with the keep-alives that took the place of written heartbeats, and was in no release.

**Cause.** A review of the grantors had one second, and asked for the age of each keep-alive in turn, at two calls each. That made up to eight calls in a row where there had been two. A review that runs out of time forgets what it has seen, because nobody is to blame while etcd is away.

**Fix.** The ages are asked for all at once, and a review has 1.5 s.

**Cost.** A grantor's review is still four calls in a row, so it needs an etcd that answers within 375 ms. With written heartbeats that was 500 ms.

**Test.** `TestDeadGrantorsAreReplacedThoughEtcdIsSlow` in `internal/cluster/granting/choose_test.go`.
