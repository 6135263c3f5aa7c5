package metrics

import "github.com/prometheus/client_golang/prometheus"

// descriptors has every metric that a scrape can give. A pedantic registry refuses any other.
var descriptors []*descriptor

type descriptor struct {
	name, help string
	labels     []string
}

func describe(name, help string, labels ...string) *descriptor {
	d := &descriptor{"rowlock_" + name, help, labels}
	descriptors = append(descriptors, d)
	return d
}

// describeTo gives the descriptors as a registry is to have them. If that adds a label of the same name as one of ours,
// ours gets the prefix that a Prometheus server would give it.
func describeTo(registry prometheus.Registerer) map[*descriptor]*prometheus.Desc {
	descs := map[*descriptor]*prometheus.Desc{}
	for _, d := range descriptors {
		var labels []string
		for _, label := range d.labels {
			if adds(registry, label) {
				label = "exported_" + label
			}
			labels = append(labels, label)
		}
		descs[d] = prometheus.NewDesc(d.name, d.help, labels, nil)
	}
	return descs
}

// adds reports whether the registry gives each metric this label. A Registerer tells that only by a refusal.
func adds(registry prometheus.Registerer, label string) bool {
	probe := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "rowlock_probe_" + label}, []string{label})
	if registry.Register(probe) != nil {
		return true
	}
	registry.Unregister(probe)
	return false
}

var (
	buildInfo                         = describe("build_info", "The node's name and version.", "node", "version", "goversion")
	ready                             = describe("ready", "Whether /readyz succeeds.")
	quorum                            = describe("quorum", "Whether a quorum of etcd has lately answered the node.")
	draining                          = describe("draining", "Whether the node is handing over its shards, or has.")
	sick                              = describe("sick", "Whether the node answers much later than the others, and what they have seen.", "seen")
	coordinator                       = describe("coordinator", "Whether the node votes in etcd.")
	coordinatorLeader                 = describe("coordinator_leader", "Whether the node leads etcd.")
	coordinators                      = describe("coordinators", "The coordinators that the cluster should have; 0 with an external etcd.")
	leaseLeftSeconds                  = describe("lease_left_seconds", "What is left of the node's lease. At 0 it grants nothing.")
	quickLease                        = describe("quick_lease", "Whether the node owns shards under a quick lease. It is 0 while the node has fallen back to the default.")
	leaseLapsesTotal                  = describe("lease_lapses_total", "Times that the node's lease ran out before it was renewed.")
	falseSuspicionsTotal              = describe("false_suspicions_total", "Times that the node lived to see standbys promoted in its place.")
	clusterShards                     = describe("cluster_shards", "The shards of the whole cluster.")
	lostShards                        = describe("lost_shards", "The cluster's shards that have no owner, because no node in reach has their prepared locks.")
	epochsLeft                        = describe("epochs_left", "How many more times the shard with the highest epoch can get a new owner.")
	ownedShards                       = describe("owned_shards", "The shards that this node should serve.")
	lockMemoryLimitBytes              = describe("lock_memory_limit_bytes", "The most memory that the node spends on locks.")
	movesTotal                        = describe("moves_total", "Shards that the node has handed over with their locks.")
	relayedLinks                      = describe("relayed_links", "Clients that reach the node through relays, because it had too many packets.")
	trunks                            = describe("trunks", "Owners for which the node is a relay.")
	certificateExpiryTimestampSeconds = describe("certificate_expiry_timestamp_seconds", "When the node's certificate expires; 0 without TLS.")
	clusterClosed                     = describe("cluster_closed", "1 while the cluster grants locks only to the recovery of its databases.")
	zoneInfo                          = describe("zone_info", "The node's zone.", "zone")
	shardStandbyInfo                  = describe("shard_standby_info", "The node that would take the shard over from this one.", "shard", "standby")
	shardsWithoutStandby              = describe("shards_without_standby", "The shards of this node that have no standby.")
	httpMemoryBytes                   = describe("http_memory_bytes", "Memory charged to callers over HTTP: their connections, requests and transactions.")
	httpMemoryLimitBytes              = describe("http_memory_limit_bytes", "The most memory that the node spends on callers over HTTP.")
	callerLimitedTotal                = describe("caller_limited_total", "Times that a caller was refused, slowed or cut off. Only the latest 64 series are kept.", "caller", "reason")
	servingShards                     = describe("serving_shards", "The shards that this node serves.")
	lockMemoryBytes                   = describe("lock_memory_bytes", "Lock memory in use.")
	lockMemoryPeakBytes               = describe("lock_memory_peak_bytes", "The most lock memory that has been in use.")
	transactions                      = describe("transactions", "Open transactions, counted once in each shard that they use.")
	waitingCalls                      = describe("waiting_calls", "Calls that are waiting.")
	awaitingAdmissionCalls            = describe("awaiting_admission_calls", "Of the waiting calls, those that have yet to be admitted to their table.")
	clients                           = describe("clients", "Clients that are connected, or still hold locks.")
	shardCallsTotal                   = describe("shard_calls_total", "Calls for locks, since the shard came to this node.", "shard")
	shardWaitingCalls                 = describe("shard_waiting_calls", "Calls that are waiting in the shard.", "shard")
	shardEpoch                        = describe("shard_epoch", "The shard's epoch, which rises with each new owner.", "shard")
	callsTotal                        = describe("calls_total", "Calls for locks.")
	waitsTotal                        = describe("waits_total", "Calls that had to wait.")
	gapWaitsTotal                     = describe("gap_waits_total", "Calls that had to wait only because of a coarsened range.")
	timeoutsTotal                     = describe("timeouts_total", "Waits that their callers gave up, at a timeout or a cancellation.")
	coarseningsTotal                  = describe("coarsenings_total", "Times that a transaction's keys were replaced by a range.")
	coarsenedHoldingsTotal            = describe("coarsened_holdings_total", "Transactions that were coarsened in a table, by the cause: budget, run, memory or call.", "cause")
	gapWaitingCalls                   = describe("gap_waiting_calls", "Calls that are waiting for another transaction's coarsened range.")
	refusedCallsTotal                 = describe("refused_calls_total", "Calls refused for a table's exact limit, or for want of lock memory.")
	deadlocksTotal                    = describe("deadlocks_total", "Deadlocks whose victim was waiting here.")
	yieldsTotal                       = describe("yields_total", "Transactions that yielded because a call waited for them here.")
	queueReordersTotal                = describe("queue_reorders_total", "Cycles resolved by changing the order of a queue, with no victim.")
	probesTotal                       = describe("probes_total", "Messages sent to the coordinators that search for deadlocks.")
	reapedTransactionsTotal           = describe("reaped_transactions_total", "Transactions whose client's lease ran out, counted once in each shard.")
	ownerUnreachableReportsTotal      = describe("owner_unreachable_reports_total", "The same reports, by the address of the shard's owner.", "owner")
	unreachableReportsTotal           = describe("unreachable_reports_total", "Times that a client has asked this node about a shard that it cannot reach.")
	jammedTables                      = describe("jammed_tables", "Tables that have kept calls awaiting admission for a second or more, without a break.")
	clientRefusalsTotal               = describe("client_refusals_total", "Transactions that clients have refused as overload. A client reports each to one node.")
	clientBehindSecondsTotal          = describe("client_behind_seconds_total", "Time for which clients have had more calls piled up than they serve in 0.2 s. Its rate is how many clients are behind.")
	longestJamSeconds                 = describe("longest_jam_seconds", "How long the longest of those jams has lasted; 0 if there is none.")
	waitSeconds                       = describe("wait_seconds", "How long calls waited, of those that had to and no longer do.")
	preparedTransactions              = describe("prepared_transactions", "Prepared transactions that have a branch at this node.")
	preparedBlockerAgeSeconds         = describe("prepared_blocker_age_seconds", "How long ago the oldest of those that somebody waits for was prepared; 0 if there is none.")
	longestWaitSeconds                = describe("longest_wait_seconds", "How long the oldest waiting call has waited.")
	blockerAgeSeconds                 = describe("blocker_age_seconds", "The age of the oldest transaction that others wait for here, and that waits for nobody; 0 if there is none.")
	blockerIdleSeconds                = describe("blocker_idle_seconds", "The longest that any of those has made no call in the shard where they wait.")
	yieldedTransactions               = describe("yielded_transactions", "Transactions that have yielded and wait for a holder here to go, as their clients count them.")
	rootBlockedCalls                  = describe("root_blocked_calls", "Calls that have waited a second or more for this transaction, which waits for nobody. Only the node's worst three are named.", "txn")
	rootYieldedTransactions           = describe("root_yielded_transactions", "Transactions that have yielded to this one, and wait for it to go.", "txn")
	tableCallsTotal                   = describe("table_calls_total", "Calls for locks in one of the node's busiest tables, since it became one.", "table")
	tableWaitsTotal                   = describe("table_waits_total", "Those that had to wait.", "table")
	tableTimeoutsTotal                = describe("table_timeouts_total", "Those that gave up waiting, at a timeout or a cancellation.", "table")
)
