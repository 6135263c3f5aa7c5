package world

import (
	"errors"
	"maps"
	"slices"
	"time"

	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/preparedlog"
)

// A disk is a machine's, and outlives its processes. It is a preparedlog.Store that forgets in a power cut what was not synced.
type disk struct {
	world                *World
	synced               map[string][]byte
	unsynced             []preparedlog.Write
	backup               map[string][]byte // a copy of synced from some earlier time
	fullUntil, hangUntil time.Duration
}

var errFull = errors.New("the disk is full")

func apply(values map[string][]byte, writes []preparedlog.Write) map[string][]byte {
	for _, w := range writes {
		if values[w.Key] = w.Value; w.Value == nil {
			delete(values, w.Key)
		}
	}
	return values
}

func (d *disk) Scan(f func(key, value []byte) error) error {
	values := apply(maps.Clone(d.synced), d.unsynced)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := f([]byte(key), values[key]); err != nil {
			return err
		}
	}
	return nil
}

func (d *disk) Write(writes []preparedlog.Write) error {
	if d.world.Now < d.fullUntil && !d.world.OneIn(4) {
		return errFull
	}
	d.unsynced = append(d.unsynced, writes...)
	return nil
}

// Sync takes effect even if it fails.
func (d *disk) Sync() error {
	if d.world.OneIn(8) {
		d.backup = maps.Clone(d.synced)
	}
	if d.synced, d.unsynced = apply(d.synced, d.unsynced), nil; d.world.Now < d.fullUntil {
		return errFull
	}
	return nil
}

func (d *disk) Reset() error {
	d.synced, d.unsynced = map[string][]byte{}, nil
	return nil
}

// A logID names a log of a shard.
type logID struct {
	shard  int
	number uint64
}

// A folderState says what has become of the folder to which a log was sent.
type folderState uint8

const (
	sound folderState = iota + 1
	emptied
	putBack
)

// recommitAfter is as in package node.
const recommitAfter = 100 * time.Millisecond

// Machine returns the index of n, and of its successors, in World.Nodes.
func (n *Node) Machine() int { return n.machine }

// openLog is for a process that has just started.
func (n *Node) openLog() {
	w := n.world
	if w.disks[n.machine] == nil {
		w.disks[n.machine] = &disk{world: w, synced: map[string][]byte{}, backup: map[string][]byte{}}
	}
	n.log = preparedlog.New(w.disks[n.machine], "sim", n.commitSoon)
	if err := n.log.Load(); err != nil {
		w.Logf("the log of %s counts as empty: %v", n.Name, err)
	}
}

func (n *Node) commitSoon() {
	if w := n.world; !n.committing {
		n.committing = true
		n.After(w.Between(0, 2*w.Commit), n.commit)
	}
}

func (n *Node) commit() {
	w := n.world
	if hangs := w.disks[n.machine].hangUntil - w.Now; hangs > 0 {
		n.After(hangs, n.commit)
	} else if n.log.Commit() != nil {
		n.After(recommitAfter, n.commit)
	} else {
		n.committing = false
	}
}

// logBatch is owner.Config.Log.
func (n *Node) logBatch(batch *wire.Changes) {
	n.work()
	n.world.noteSent(batch, n)
	self := n.incarnation.id
	answer := func(ack *wire.Ack) {
		ack.From = self
		n.After(0, func() {
			n.touch(int(ack.Shard))
			n.Owner.TakeAck(ack, n.Clock())
		})
	}
	if ack := n.log.Take(batch, answer); ack != nil {
		answer(ack)
	}
}

// noteSent lets the oracle know on which disks a log is, without asking those.
func (w *World) noteSent(batch *wire.Changes, to *Node) {
	if id := (logID{int(batch.Shard), batch.Stream}); !batch.Trial && w.logs[id][to.machine] == 0 {
		if w.logs[id] == nil {
			w.logs[id] = map[int]folderState{}
		}
		w.logs[id][to.machine] = sound
	}
}

// noteNamed is for a record that names a new log.
func (w *World) noteNamed(shard int, r owner.Record) {
	id := logID{shard, r.Mark.Log}
	w.lone[id] = r.Standby != "" && len(w.logs[id]) == 1
}

// HarmDisk has the disk of n hang, or be full, for d. That counts as trouble with the keepers: it may hold up prepared transactions, and no others.
func (w *World) HarmDisk(n *Node, hangs bool, d time.Duration) {
	w.note(BadDisk, Etcd, Etcd, d)
	w.Logf("  at %s, hangs=%t", n.Name, hangs)
	if disk := w.disks[n.machine]; hangs {
		disk.hangUntil = max(disk.hangUntil, w.Now+d)
	} else {
		disk.fullUntil = max(disk.fullUntil, w.Now+d)
	}
}

// SpoilFolder empties or damages the folder of a machine that is down, or puts an old copy in its place.
// It does nothing that would leave an only holder's log, or one on two disks, with an old copy and no sound one. Nobody could notice that.
func (w *World) SpoilFolder(n *Node) {
	if !w.spoil(n, []folderState{emptied, putBack}[w.Rand.IntN(2)]) {
		w.LoseFolder(n)
	}
}

// LoseFolder is SpoilFolder without old copies.
func (w *World) LoseFolder(n *Node) { w.spoil(n, emptied) }

// spoil reports whether it has.
func (w *World) spoil(n *Node, becomes folderState) bool {
	d := w.disks[n.machine]
	var spoilt []map[int]folderState
	for id, folders := range w.logs {
		if folders[n.machine] == 0 || id.number < w.etcd.saved[id.shard].Mark.Log {
			continue
		}
		after := maps.Clone(folders)
		after[n.machine] = becomes
		if states := slices.Collect(maps.Values(after)); slices.Contains(states, putBack) && !slices.Contains(states, sound) && !w.lone[id] {
			return false
		}
		spoilt = append(spoilt, folders)
	}
	for _, folders := range spoilt {
		folders[n.machine] = becomes
	}
	switch keys := slices.Sorted(maps.Keys(d.synced)); {
	case becomes == putBack:
		w.Logf("FAULT an old copy of the folder of %s is put back", n.Name)
		d.synced = maps.Clone(d.backup)
	case len(keys) == 0 || w.OneIn(2):
		w.Logf("FAULT the folder of %s is emptied", n.Name)
		clear(d.synced)
	default:
		w.Logf("FAULT the folder of %s is damaged", n.Name)
		key := keys[w.Rand.IntN(len(keys))]
		d.synced[key] = slices.Clone(d.synced[key])
		d.synced[key][w.Rand.IntN(len(d.synced[key]))] ^= 1
	}
	return true
}

// HasLogs reports whether any owner has begun one.
func (w *World) HasLogs() bool { return len(w.logs) > 0 }

// OnSoundDisk reports whether the log of a shard's mark was sent to a folder that has not been spoilt since.
// A log on one disk counts only if it is an only holder's (rule 27.3).
func (w *World) OnSoundDisk(shard int) bool {
	id := logID{shard, w.etcd.shards[shard].Mark.Log}
	return !w.lone[id] && slices.Contains(slices.Collect(maps.Values(w.logs[id])), sound)
}

// Involved returns the present processes of the machines that a shard's mark names.
func (w *World) Involved(shard int) []*Node { return w.etcd.shards[shard].mark().involved(w) }

func (m mark) involved(w *World) (nodes []*Node) {
	for _, n := range slices.Concat(m.holders[:], m.disks[:]) {
		if n != nil && !slices.Contains(nodes, w.Nodes[n.machine]) {
			nodes = append(nodes, w.Nodes[n.machine])
		}
	}
	return nodes
}

// dropObsoleteLogs is as in package shards, like the rest of this file.
func (n *Node) dropObsoleteLogs(shard int, s assignment) {
	switch h := &n.shards[shard]; {
	case !n.log.Obsolete(shard, s.Epoch, s.Mark.Log):
	case h.saved >= s.Revision:
		n.log.DropObsolete(shard, s.Epoch, s.Mark.Log)
	case h.askedToSave < s.Revision:
		h.askedToSave = s.Revision
		n.awaitSave(shard, s.Revision)
	}
}

func (n *Node) holding(shard int, m mark) preparedlog.Holding {
	return preparedlog.Holding{InMemory: n.Owner.HasCustody(shard, m.Mark, m.names(n)), Position: must(n.log.Position(shard, m.Log))}
}

// askHoldersEvery leaves time for a slow round trip, though any answer counts.
const askHoldersEvery = 200 * time.Millisecond

// askHolders has a lost shard restored here, if the nodes that its mark names have nothing better.
func (n *Node) askHolders(shard int, s assignment) {
	w, h, m := n.world, &n.shards[shard], s.mark()
	own := n.holding(shard, m)
	if s.Owner != "" || own.InMemory || own.Position == 0 || h.asking {
		return
	}
	h.asking = true
	n.After(askHoldersEvery, func() {
		h.asking = false
		n.stir(shard)
	})
	var all []preparedlog.Holding
	involved := m.involved(w)
	for _, other := range involved {
		w.Post(&n.Process, &other.Process, func() {
			answer := other.holding(shard, m)
			w.Post(&other.Process, &n.Process, func() {
				if all = append(all, answer); len(all) < len(involved) {
					return
				}
				if position := preparedlog.Restorable(all); position != 0 && own.Position >= position {
					restore := func() {
						h.toRestore = m
						n.stir(shard)
					}
					n.log.Promote(shard, m.Log, s.Epoch+1, restore)
					n.After(preparedlog.PromoteWithin, restore)
				}
			})
		})
	}
}

// restore comes before Steer.
func (n *Node) restore(shard int, s assignment) {
	h := &n.shards[shard]
	m := h.toRestore
	if h.toRestore = (mark{}); !m.IsSet() || s.Owner != "" || s.mark() != m || n.holding(shard, m).InMemory {
		return
	}
	n.world.Logf("%s restores shard %d from the log %x", n.Name, shard, m.Log)
	n.world.Restored++
	if entries, isThere := must(n.log.Read(map[int]uint64{shard: m.Log}))[shard]; isThere {
		must(0, n.Owner.Restore(shard, m.Mark, entries, n.Clock()))
	}
}
