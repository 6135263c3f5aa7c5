package lease

import (
	"time"

	"rowlock/internal/clock"
)

// A setting under QuickBelow is a quick lease. It replaces a lost owner in 0.1 s, where the default takes 0.5 to 0.75 s.
// It is off by default because clients can then trust their locks only some 50 ms ahead, which is too little for storage
// without fences. Turn it on if all storage checks fences. journal/the-quick-lease.md has the measurements.
//
//	a quick owner ──a delay (rule 2)──► an owner as under Default ──starvedFor without a delay──► a quick owner
//
//  1. An owner asks for the setting, several times in each. Its request says that it is quick.
//  2. It falls back to Default, with that lease's pace and patience, when it or the coordinators' answers are late by half the setting,
//     or a client's round trips take a quarter of it. The reasons for Long are those of Default.
//  3. A quick owner is suspect once its lease has run out, or it refuses connections. When a majority suspect it at one time,
//     those of its shards that have a fit standby are promoted. Its incarnation lives on, until it is overdue as under Default.
//  4. A coordinator that has just suspected an owner promises it no more than a quick lease. The owner falls back just then,
//     and a successor would otherwise have to wait out the longer lease.
//
// # No key is held twice, whatever the setting is or was
//
// The proof in doc.go never uses the setting. It needs these five facts, and the rules above keep them all:
//
//   - A successor waits for the promises that were made, and not for the setting. So after a change from 3 s to 80 ms it still waits
//     for up to 3 s, and nodes need not learn of a change in any order.
//   - An owner counts the length in each reply, and not the length that it asked for. So rule 4 shortens both sides of a promise alike,
//     and it shortens none that was made earlier.
//   - An owner's lease ends before the promises do. 2% of a quick lease is less than the clocks of a coordinator, the owner and a client
//     can be misread by, so the owner takes off leastMargin instead.
//   - A coordinator that has forgotten its promises waits for Max. So does every coordinator of a restarted or restored cluster,
//     whichever setting its folder or its backup had.
//   - A promotion is a new epoch with a first lease, like any failover. The suspect may be alive and may never hear of that,
//     but then a majority refuses its old epoch, and its lease ends before the successor's begins.
//
// A suspect that is alive finds that its shard has another owner, and seals its prepared branches just as an ended incarnation does.
// The mark and the standby's copy pass to the next epoch in the same conditional write as in a failover. So a false suspicion
// costs only the locks that were not mirrored.

// asksPerQuickLease leaves time for one request to be late. A real node rounds the 27 ms of the shortest lease down to its beat, 20 ms.
const asksPerQuickLease = 3

// NoteLag takes the round trip of a client that is too slow for a short lease, as wire.Request.LagNs tells it.
func (g *Grantee) NoteLag(lag time.Duration, now clock.Time) {
	if lag > g.setting/4 {
		g.fallBack("a client is slow or distant", now)
	}
}

// Quick reports whether the latest request was for a quick lease.
func (g *Grantee) Quick() bool { return g.quick }

// Fallback returns why the node has given up its quick lease, if it has since the last call.
func (g *Grantee) Fallback() (why string) {
	why, g.untoldFallback = g.untoldFallback, ""
	return why
}

// CutOff reports whether the lease has lapsed, and would have under Default. A briefer lapse is no reason to turn away from the node.
func (g *Grantee) CutOff(now clock.Time) bool {
	return g.until == 0 || now >= g.until.Add(g.usual()-g.setting)
}

// fallBack is rule 2. It does nothing under a setting of Default or more.
func (g *Grantee) fallBack(why string, now clock.Time) {
	if g.quick && now >= g.fallenBackUntil {
		g.untoldFallback = why
	}
	g.fallenBackUntil = now.Add(starvedFor)
}

// usual is the lease by which the node's patience and its reasons for Long are measured.
func (g *Grantee) usual() time.Duration {
	if g.setting < QuickBelow {
		return Default
	}
	return g.setting
}

// briefest is what an owner asks for when nothing calls for Long.
func (g *Grantee) briefest(now clock.Time) time.Duration {
	switch {
	case now < g.fallenBackUntil:
		return max(g.setting, Default) + g.sparseness()
	case g.setting < QuickBelow:
		return g.setting + g.quickInterval() - g.setting/asksPerQuickLease // so that many owners ride out the same delays as a few
	}
	return g.setting + g.sparseness()
}

// mayPassForQuick reports whether the setting is no longer quick, and the coordinators may not have heard so from this node.
// They would suspect it long before its next request at the slower pace.
func (g *Grantee) mayPassForQuick() bool {
	return g.setting >= QuickBelow && g.lastQuick != 0 && g.answered() <= g.lastQuick
}

// isCutShort reports whether a promise of the given length may be less than was asked for (rule 4). The setting can have changed since.
func (g *Grantee) isCutShort(length time.Duration) bool {
	return len(g.claims) > 0 && length < g.usual()
}

// quickInterval is the time between two requests for a quick lease. Just after the setting has ceased to be quick, it is that of the shortest.
func (g *Grantee) quickInterval() time.Duration {
	if g.setting >= QuickBelow {
		return spaced(Min/asksPerQuickLease, g.owners)
	}
	return spaced(g.setting/asksPerQuickLease, g.owners)
}

// isQuick reports whether a lease of the given length is one after which its owner is suspect.
func (g *Grantee) isQuick(length time.Duration) bool {
	return g.setting < QuickBelow && len(g.claims) > 0 && length < g.usual()
}
