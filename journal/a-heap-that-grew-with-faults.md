# A heap that grew with faults

- **Problem.** In a soak of 51 minutes and 51 faults, a node's memory rose from 63 to 80 MiB, and its heap had not levelled off.
- **Options.** It is the load, or the faults; a leak, or something with a bound that had yet to fill.
- **Choice.** Nearly all of it is raft's log in a coordinator, which has a bound. One small leak was found and fixed.
- **Deciding number.** Each restart of a coordinator added about 50 entries and 62 KB to that log, which keeps 2,500 entries. So it fills after about 50 such faults.
- **Status.** It stands. All runs are model-run.

*The code of what lost.* There is none. The runs read `/debug/pprof/heap?gc=1` of four nodes, two of them with `GODEBUG=memprofilerate=4096`.

## Without faults

Four nodes ran for 61 minutes on one core, with 800 transactions a second, two settlements a minute and planted deadlocks. One generator ran throughout, and another was replaced every minute.

| live heap in MB, at minute | 1 | 10 | 30 | 40 | 60 |
| --- | --- | --- | --- | --- | --- |
| the controller | 12.8 | 13.2 | 13.3 | 13.8 | 13.8 |
| the node that is no coordinator | 4.7 | 4.8 | 5.0 | 5.2 | 5.4 |

**No shard moved, and no node was found sick.** The step after minute 30 came when the whole machine stood still for 10 s, and two of the lasting generator's 2.2M transactions failed, presumably then.
The rest is about 8 kB a minute. That is the rate at which the ring of sampled waits filled in the finer profiles below.

## With faults

One coordinator was spared, and these are its live heap in MB.

| after so many faults | 0 | 10 | 30 | 50 | 300 |
| --- | --- | --- | --- | --- | --- |
| the other three are killed, paused or restarted in turn, every 7 s | 12.6 | 15.1 | 17.3 | 19.0 | |
| the same, with a log of 100 entries | 12.3 | 15.1 | 17.5 | 19.2 | |
| only the node that is no coordinator is, every 5 s | 12.3 | 14.2 | 14.4 | 14.5 | 15.8 |

| what grew | its bound |
| --- | --- |
| raft's entries | 2,500, and 100 more between two compactions |
| the latest changes of the map, which are kept for other nodes | 1 MiB |
| closed pipes to etcd, which their timers keep | five minutes' worth, which was 120 to 200 kB |
| the sampled waits, and the past ones | fixed numbers of each |
| **the contexts of probes' dials that had failed** | **none.** That leaked a few hundred bytes for each dial, until the coordinator's incarnation ended. It is fixed |

**A wrong guess.** The second row should have levelled off at once, and seemed to clear raft of the blame. But etcd compacts nothing for 30 s after it has sent a snapshot, and a coordinator that restarts gets one.
Once those faults had stopped and some settings were written, the heap fell from 19.7 to 16.0 MB, and the entries were gone from the profile.

So a coordinator that restarts more often than every 30 s makes the leader's log grow for as long as that lasts. At one restart in 10 s that is 22 MB an hour.
