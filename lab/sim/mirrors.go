package sim

import (
	"slices"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/lab/sim/world"
)

const (
	mirrorAfter  = time.Second
	longestDoubt = 10 * time.Second
	// promptly is many round trips, and half of what a silent standby costs a mirrored transaction.
	promptly = 150 * ms
)

// A mirroring is what the oracle knows of a transaction's standbys.
type mirroring struct {
	toldCopied map[int]time.Duration // by shard: when an owner first said that a standby has it
	dropped    bool                  // a shard has begun an epoch without its branch
}

func (m *mirroring) noteCopied(shard int, now time.Duration) {
	if m.toldCopied == nil {
		m.toldCopied = map[int]time.Duration{}
	}
	if m.toldCopied[shard] == 0 {
		m.toldCopied[shard] = now
	}
}

// mayBeMirrored allows for an owner that has coarsened or prepared t, and whose answer has yet to come.
func (t *txn) mayBeMirrored() bool { return t.Mirrored() || t.coarsened || t.stage != unprepared }

// auditMirrors looks for a branch that should be at its shard's standby, and is not.
func (r *run) auditMirrors() {
	for shard := range r.views {
		v := &r.views[shard]
		if len(v.records) == 0 || !v.served() || v.stream == 0 || r.Memory < ampleMemory { // rule 26.8
			continue
		}
		for i := range v.records {
			t := v.records[i].txn
			due := t.Durable || t.stage == prepared || v.records[i].form == held.Coarsened || len(t.granted) > 0 && r.isIdle(t, slow(mirrorAfter)+surelyLong) && r.undisturbed(t, t.idleSince)
			if due && t.stage != finishing && t.cause == nil && !t.condemned && t.lost == nil && !slices.Contains(v.mirrored, t) && r.undisturbed(t, r.Now) &&
				r.lasts(Survives, need{holder: t, shard: shard}, promptly) {
				r.fail(Survives, "%s is not mirrored in shard %d", t, shard)
			}
		}
	}
}

// auditShortCalls looks for a call of a short transaction that waits for no lock and yet does not return, though its own owners are well.
func (r *run) auditShortCalls() {
	if r.MostCredit != 0 || r.Lateness != 0 {
		return
	}
	for _, t := range r.open {
		if t.Durable || t.stage != unprepared || t.coarsened || r.Now-t.began > fast(mirrorAfter) || t.client.Dead {
			continue
		}
		for _, c := range t.calls {
			done := c.op == release && len(t.calls) == 1 && !t.condemned || c.wasGranted && !c.spans && c.op != lockAvailable && r.greeted[t.client] < c.began
			if done && !r.disturbed(t.began, t.hosts) && !r.cutOff(t.client, t.began) && r.lasts(Unmirrored, c, promptly) {
				r.fail(Unmirrored, "%s has not returned", c)
			}
		}
	}
}

// mustSurvive reports whether t has met nothing but the loss of one node or zone, and had been mirrored wherever that cost a shard its owner.
func (r *run) mustSurvive(t *txn) bool {
	loss := r.loneLoss(t.began-holder.DefaultLease, t.client.Host)
	if loss == nil || t.dropped || t.client.Lease < holder.DefaultLease || r.stalled(t.client, t.began) {
		return false
	}
	for shard := range r.views {
		told := t.toldCopied[shard]
		if t.shards&(1<<shard) != 0 && (told == 0 || told+auditEvery > loss.From) {
			return false
		}
	}
	return true
}

// loneLoss returns the fault, if all that has befallen the cluster and some clients is that nodes of one zone have failed at one instant.
func (r *run) loneLoss(since time.Duration, clients world.Hosts) (loss *world.Fault) {
	var lost world.Hosts
	for _, f := range r.Faults {
		switch {
		case !felt(f, since, clients|r.nodeHosts()|world.Etcd), f.Kind == world.LostSeat, f.Kind == world.BadStream, f.Kind == world.Failover && f.A&^lost == 0:
		case f.A|f.B != world.Everyone || f.Kind != world.Crash && f.Kind != world.Pause && f.Kind != world.Partition && f.Kind != world.OneWay, loss != nil && f.From != loss.From:
			return nil
		case f.Kind == world.OneWay && f.A&world.Etcd != 0: // they are deaf
			loss, lost = f, lost|f.B
		default:
			loss, lost = f, lost|f.A
		}
	}
	if slices.ContainsFunc(r.Nodes, func(n *world.Node) bool { return lost&^r.ZoneHosts(n.Zone) == 0 }) {
		return loss
	}
	return nil
}
