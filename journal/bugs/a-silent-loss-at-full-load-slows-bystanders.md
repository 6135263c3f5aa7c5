# The silent loss of an owner at full load slows those who need none of its shards

Ids: none (found later). State: open.

**Found by** `rowlock bench rough-night --duration 10s --fault pause`: four nodes and 40,000 transactions a second on 12 cores, of which the generator takes six.

**How it shows.** In both of two runs the shards served after 0.73 s, and the settlements went on. But those who needed no lost shard had a second with a p99 of 1.7 s, against 4 ms before, and 21 and 24 transactions of 400,000 failed under `Run`.
After a kill, none failed, and that second had 16 and 23 ms. At 15,000 a second on eight cores a pause cost at most 4.3 times the calm p99.

**Cause.** Not traced. A pause leaves a larger backlog than a kill does.

**Fix.** Not tried.

**Test.** None: it is a matter of time, on more cores than a test has.
