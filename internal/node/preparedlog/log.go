package preparedlog

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"rowlock/internal/net/wire"
)

// A Store is a sorted map on a disk. Scan may run beside the other methods, which are called one at a time.
type Store interface {
	// Scan lends f all that has been synced, in the order of the keys, until f fails.
	Scan(f func(key, value []byte) error) error
	// Write begins a commit, and Sync ends it. After a power cut the store has all of it or none, and all if Sync has returned nil.
	Write([]Write) error
	Sync() error
	// Reset empties it.
	Reset() error
}

// A Write with a nil Value deletes its key.
type Write struct {
	Key   string
	Value []byte
}

// A Log is all the logs on one node's disk. One goroutine calls Load and then Commit, and its other methods never wait for those.
type Log struct {
	store   Store
	cluster string
	wake    func()

	mu        sync.Mutex
	isLoaded  bool
	isSpoilt  bool // the store is to be emptied before the next commit
	logs      shelf
	serial    uint64            // of the latest piece
	unwritten uint64            // no commit has been tried with this piece, or a later one
	writes    map[string][]byte // for the next commit
	changed   []*shardLog       // since the last commit began
	waiters   []func()          // for the next commit
}

// A shelf has logs by shard and number.
type shelf map[uint32]map[uint64]*shardLog

func (logs shelf) find(log id) *shardLog { return logs[log.shard][log.number] }

func (logs shelf) add(log id) *shardLog {
	if logs[log.shard] == nil {
		logs[log.shard] = map[uint64]*shardLog{}
	}
	logs[log.shard][log.number] = &shardLog{id: log, branches: map[branchID]*branch{}}
	return logs.find(log)
}

// A shardLog is one log, as it will be after the next commit.
type shardLog struct {
	id
	header
	branches  map[branchID]*branch
	bytes     int64
	committed header
	answer    func(*wire.Ack) // nil if an earlier process has written the log, which then takes no more batches
	isChanged bool            // it is in Log.changed
	owesWrite bool            // a piece has come or gone, or it has become whole
}

type branch struct {
	serials []uint64
	sum     uint64
	bytes   int64
}

// New returns a Log that takes nothing until it is loaded. wake is told that Commit has something to do, and must not block.
func New(store Store, cluster string, wake func()) *Log {
	return &Log{store: store, cluster: cluster, wake: wake, logs: shelf{}, writes: map[string][]byte{}, unwritten: 1}
}

// Load reads what earlier processes have left. After an error other than ErrLaterFormat the Log works, and is empty.
func (l *Log) Load() error {
	logs, serial := shelf{}, uint64(0)
	at := func(log id) *shardLog {
		if s := logs.find(log); s != nil {
			return s
		}
		return logs.add(log)
	}
	headers, err := read(l.store, l.cluster, func(id) bool { return true }, func(p piece) error {
		serial = p.serial
		at(p.log).list(p)
		return nil
	})
	for log, h := range headers {
		at(log).header, at(log).committed = h, h
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.logs, l.serial, l.unwritten = logs, serial, serial+1
	}
	l.isLoaded = !errors.Is(err, ErrLaterFormat)
	if l.isSpoilt = err != nil && l.isLoaded; l.isSpoilt {
		l.wake()
	}
	return err
}

func (s *shardLog) list(p piece) {
	b := s.branches[p.branch]
	if b == nil {
		b = new(branch)
		s.branches[p.branch] = b
	}
	bytes := int64(pieceKeyBytes + piecePrefixBytes + len(p.changes))
	b.serials, b.sum, b.bytes = append(b.serials, p.serial), b.sum+uint64(p.checksum), b.bytes+bytes
	s.sum, s.bytes = s.sum+uint64(p.checksum), s.bytes+bytes
}

// Take takes a batch, a probe or a trial, which it only borrows. It returns the answer to a probe, and otherwise nil.
// Any other answer goes to answer, which Commit calls.
func (l *Log) Take(batch *wire.Changes, answer func(*wire.Ack)) *wire.Ack {
	l.mu.Lock()
	defer l.mu.Unlock()
	log := id{batch.Shard, batch.Stream}
	s := l.logs.find(log)
	isBegun := s != nil && s.answer != nil
	switch {
	case batch.Probe && isBegun:
		ack := s.ack(s.committed.position)
		ack.Missed = s.position < batch.Position
		return ack
	case batch.Probe:
		return &wire.Ack{Shard: log.shard, Stream: log.number, Missed: l.isLoaded}
	case !l.isLoaded:
	case batch.Trial:
		l.takeTrial(log, answer)
	case !isBegun && batch.Position == 0:
		l.takeBatch(l.begin(log), batch, answer)
	case isBegun && batch.Position == s.position:
		l.takeBatch(s, batch, answer)
	}
	return nil
}

func (s *shardLog) ack(position uint64) *wire.Ack {
	return &wire.Ack{Shard: s.shard, Stream: s.number, Position: position, Logged: s.bytes}
}

// mostTrials bounds what piles up behind a disk that hangs.
const mostTrials = 1 << 12

func (l *Log) takeTrial(log id, answer func(*wire.Ack)) {
	if len(l.waiters) < mostTrials {
		l.waiters = append(l.waiters, func() { answer(&wire.Ack{Shard: log.shard, Stream: log.number, Trial: true}) })
		l.writes[formatKey] = formatValue(l.cluster)
		l.wake()
	}
}

// begin drops the earlier logs of the shard that are not whole. Nobody can restore those, and their owners have given them up.
func (l *Log) begin(log id) *shardLog {
	for _, s := range l.logs[log.shard] {
		if s.id == log || s.number < log.number && !s.whole {
			l.drop(s)
		}
	}
	l.writes[formatKey] = formatValue(l.cluster)
	return l.logs.add(log)
}

func (l *Log) takeBatch(s *shardLog, batch *wire.Changes, answer func(*wire.Ack)) {
	for entries := batch.Entries; len(entries) > 0; {
		first := entries[0]
		of := branchID{first.Client, first.Txn}
		if endsBranch(first) || first.First {
			l.dropBranch(s, of)
		}
		n := 1
		for !endsBranch(first) && n < len(entries) && continues(entries[n], of) {
			n++
		}
		if first.First || s.branches[of] != nil {
			l.addPiece(s, of, entries[:n])
		}
		entries = entries[n:]
	}
	if batch.Whole && !s.whole {
		s.whole, s.owesWrite = true, true
	}
	s.position, s.answer = s.position+1, answer
	l.noteChange(s)
	l.wake()
}

// endsBranch reports whether e says that its branch is prepared no more. A first head is followed by an image, and only then by one that is mirrored.
func endsBranch(e *wire.Entry) bool { return e.End || e.Head != nil && !e.Head.Mirrored && !e.First }

func continues(e *wire.Entry, of branchID) bool {
	return of == branchID{e.Client, e.Txn} && !e.First && !endsBranch(e)
}

func (l *Log) noteChange(s *shardLog) {
	if !s.isChanged {
		s.isChanged, l.changed = true, append(l.changed, s)
	}
}

func (l *Log) addPiece(s *shardLog, of branchID, entries []*wire.Entry) {
	changes := wire.Changes{Entries: entries}
	size := changes.SizeVT()
	body := appendPiecePrefix(make([]byte, 0, piecePrefixBytes+size+4), s.id, of)[:piecePrefixBytes+size]
	if _, err := changes.MarshalToSizedBufferVT(body[piecePrefixBytes:]); err != nil {
		panic("preparedlog: " + err.Error())
	}
	l.serial++
	key := pieceKey(l.serial)
	value := withChecksum(key, body)
	l.writes[key], s.owesWrite = value, true
	s.list(piece{branch: of, serial: l.serial, checksum: order.Uint32(value[len(body):]), changes: body[piecePrefixBytes:]})
}

func (l *Log) dropBranch(s *shardLog, of branchID) {
	b := s.branches[of]
	if b == nil {
		return
	}
	for _, serial := range b.serials {
		if serial >= l.unwritten {
			delete(l.writes, pieceKey(serial))
		} else {
			l.writes[pieceKey(serial)] = nil
		}
	}
	s.sum, s.bytes, s.owesWrite = s.sum-b.sum, s.bytes-b.bytes, true
	delete(s.branches, of)
}

func (l *Log) drop(s *shardLog) {
	for of := range s.branches {
		l.dropBranch(s, of)
	}
	l.writes[s.key()] = nil
	delete(l.logs[s.shard], s.number)
}

// Obsolete is rule 4. It is given what a shard's record has, and reports whether there is a log that no later record can name.
// An owner numbers its logs upwards from the first fence of its epoch, and a mark's log is only ever replaced by the owner's latest.
func (l *Log) Obsolete(shard int, epoch, named uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.obsolete(shard, epoch, named)) > 0
}

func (l *Log) obsolete(shard int, epoch, named uint64) (logs []*shardLog) {
	for _, s := range l.logs[uint32(shard)] {
		if s.number != named && s.number < max(named, epoch<<wire.FenceCountBits) {
			logs = append(logs, s)
		}
	}
	return logs
}

// DropObsolete drops those logs, once the keepers have saved the record.
func (l *Log) DropObsolete(shard int, epoch, named uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.obsolete(shard, epoch, named) {
		l.drop(s)
		l.wake()
	}
}

// A commit is what the Log had yet to write and to answer at one moment.
type commit struct {
	writes  map[string][]byte
	logs    []*shardLog
	headers []header // of those
	waiters []func()
	resets  bool
}

// Commit writes all that waits, and then answers for it. After an error it answers nothing, and is to be called again after a pause.
func (l *Log) Commit() error {
	c := l.beginCommit()
	if err := l.write(c); err != nil {
		l.putBack(c)
		return err
	}
	for _, answer := range l.endCommit(c) {
		answer()
	}
	return nil
}

// beginCommit writes no header for batches that have changed nothing. The position on the disk then stands for the same branches as the later one.
func (l *Log) beginCommit() commit {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := commit{writes: l.writes, waiters: l.waiters, resets: l.isSpoilt}
	for _, s := range l.changed {
		if s.isChanged = false; l.logs.find(s.id) != s {
			continue
		}
		if key := s.key(); s.owesWrite {
			c.writes[key], s.owesWrite = s.value(key), false
		}
		c.logs, c.headers = append(c.logs, s), append(c.headers, s.header)
	}
	l.writes, l.changed, l.waiters, l.unwritten = make(map[string][]byte, len(c.writes)), nil, nil, l.serial+1
	return c
}

func (l *Log) write(c commit) error {
	if c.resets {
		if err := l.store.Reset(); err != nil {
			return err
		}
	}
	if len(c.writes) == 0 {
		return nil
	}
	writes := make([]Write, 0, len(c.writes))
	for key, value := range c.writes {
		writes = append(writes, Write{key, value})
	}
	slices.SortFunc(writes, func(a, b Write) int { return cmp.Compare(a.Key, b.Key) })
	if err := l.store.Write(writes); err != nil {
		return err
	}
	return l.store.Sync()
}

// putBack leaves a commit that has failed to the next. It may have taken effect, and repeating it does no harm.
func (l *Log) putBack(c commit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.Copy(c.writes, l.writes)
	l.writes = c.writes
	for _, s := range c.logs {
		l.noteChange(s)
	}
}

func (l *Log) endCommit(c commit) (answers []func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isSpoilt = false
	for i, s := range c.logs {
		s.committed = c.headers[i]
		if answer, ack := s.answer, s.ack(s.committed.position); answer != nil {
			answers = append(answers, func() { answer(ack) })
		}
	}
	return append(answers, c.waiters...)
}
