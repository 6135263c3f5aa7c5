//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"log"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// now is CLOCK_MONOTONIC, which all processes of a machine share.
//
//go:linkname now runtime.nanotime
func now() int64

const (
	ms, sec = int64(time.Millisecond), int64(time.Second)
	never   = int64(1) << 62
)

func sleep(ns int64) { time.Sleep(time.Duration(ns)) }

func must[T any](v T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return v
}

// The modes, from the weakest.
const (
	KS = iota
	S
	INC // neither weaker nor stronger than S
	NKU
	X
)

var modeNames = [5]string{"KEY_SHARE", "SHARED", "INCREMENT", "NO_KEY_UPDATE", "EXCLUSIVE"}

// conflicts is the table of docs/internals/rules.md.
var conflicts = [5]string{"....x", "..xxx", ".x.xx", ".xxxx", "xxxxx"}

func conflict(a, b int) bool { return conflicts[a][b] == 'x' }

// The tables. Whole table N lives in shard N % shards, and sharded+N stands for rowlock.Sharded(N).
const (
	dayTables       = 0    // 16: short transactions with Zipf keys, and the settlements
	fuzzTables      = 20   // 8: small budgets and few keys, shared by everyone
	zoneTables      = 30   // 8: small budgets, and keys that one worker has to itself
	sitTables       = 48   // 16: a long holder and its rivals in each shard
	ringTables      = 64   // 16: planted cycles and other plays
	queueTables     = 80   // 16: starvation and passing
	budgetTables    = 96   // 4: their budgets keep changing
	swingTables     = 100  // 2: random calls, under small budgets and policies that keep changing
	twinTables      = 104  // 4: calls that name a key twice, among many readers
	crowdTables     = 108  // 4: hundreds of holders and waiters in each
	pulseTables     = 112  // 16: free keys in each shard
	ledgerTables    = 2048 // 16: the rows of the database that recovers
	busyTables      = 2064 // 2: a key that most ask for in the sharing modes
	adaptiveTables  = 2080 // 4: scattered settlements
	wideTables      = 128  // and up: huge LockAlls
	sharded         = 1 << 20
	daySharded      = sharded + 1
	fuzzSharded     = sharded + 2
	zoneSharded     = sharded + 3
	freeSharded     = sharded + 4
	adaptiveSharded = sharded + 6
	spanSharded     = sharded + 7 // ranges and keys that keep meeting
)

var shards = 16 // of the scenario at hand

type setting struct {
	budget, limit int
	keepGaps      bool
}

// settingOf is what the scenario sets before the clients start, for each of setTables.
// The other tables have the cluster's default, whichever that is. No transaction has 10,000 keys in one of them.
func settingOf(table int) setting {
	small := [8]setting{{2, 2, false}, {4, 4, false}, {4, 9, false}, {8, 8, true}, {1, 3, false}, {6, 10, true}, {5, 5, false}, {6, 6, true}}
	switch {
	case table >= fuzzTables && table < fuzzTables+8:
		return small[table-fuzzTables]
	case table >= zoneTables && table < zoneTables+8:
		return small[table-zoneTables]
	case table == fuzzSharded || table == zoneSharded:
		return setting{12, 12, false}
	case table == dayTables+1 || table == twinTables+1:
		return setting{10000, 10000, true}
	}
	return setting{10000, 10000, false}
}

func changing(table int) bool { return table >= budgetTables && table < swingTables+2 }

// A history knows a key by an int64. In most tables that is the key. In four it is the rank of a byte string.
var oddKeys = func() []string {
	var all []string
	for _, stem := range []string{"", "\x00", "a", "ab", "\x80\x00\x00\x00\x00\x00\x00", "\x80\x00\x00\x00\x00\x00\x00\x00", "0123456789abcde", "\xff", strings.Repeat("k", 4086), strings.Repeat("\xff", 4086)} {
		for _, tail := range []string{"", "\x00", "\x00\x00", "\x00\x01", "\x01", "\x7f", "\x80", "\xfe\xff", "\xff", "\xff\x00", "\xff\xff"} {
			all = append(all, stem+tail)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}()

var allOddKeys = append(slices.Clone(oddKeys), strings.Repeat("\xff", 4095), strings.Repeat("\xff", 4096))

func byteTable(table int) bool {
	return table == fuzzTables+6 || table == fuzzTables+7 || table == zoneTables+6 || table == zoneTables+7
}

func intBytes(k int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(k)^1<<63) }

func keyBytes(table int, k int64) []byte {
	switch {
	case !byteTable(table):
		return intBytes(k)
	case table < zoneTables:
		return []byte(allOddKeys[k])
	}
	return append(intBytes(k>>8), oddKeys[k&255]...)
}

// keyOf reads a key back. It is not ok if nobody can have asked for that key.
func keyOf(table int, b []byte) (k int64, ok bool) {
	switch {
	case byteTable(table) && table < zoneTables:
		i, ok := slices.BinarySearch(allOddKeys, string(b))
		return int64(i), ok
	case len(b) == 0:
		return math.MinInt64, true
	case len(b) == 4096 && b[0] == 0xff:
		return math.MaxInt64, true
	case len(b) < 8:
		return 0, false
	}
	if k = int64(binary.BigEndian.Uint64(b) ^ 1<<63); !byteTable(table) {
		return k, len(b) == 8
	}
	i, ok := slices.BinarySearch(oddKeys, string(b[8:]))
	return k<<8 + int64(i), ok
}

func wholeRange(table int) (lo, hi int64) {
	if byteTable(table) {
		return 0, int64(len(allOddKeys) - 1)
	}
	return math.MinInt64, math.MaxInt64
}

// A Req asks for Keys; or for Lo to Hi; or, if Step is not 0, for every Step-th key from Lo to Hi.
type Req struct {
	Table, Mode  int
	Keys         []int64
	Lo, Hi, Step int64
}

type Span struct {
	Lo, Hi int64
	Mode   int
}

type Grant struct {
	Fence   int64
	Fences  []int64 // on a sharded table, one for each key asked or taken, or for each key of a short range
	Ranges  []Span
	Entries int
	Budget  int
	Waited  int64

	Truncated bool
}

// A Result is what a call returned. Err is "", or one of deadlock, aborted, unavailable, conflict, timeout, limit, yield,
// invalid, other, and lost if the outcome is unknown.
type Result struct {
	Err, Msg string
	Grants   []Grant
	Taken    []int64
	Edges    [][2]string // waiter and holder: of a cycle, or a yield's Stuck and HeldUp
	Length   int
	Blocked  *Blocked
	Queue    bool   // a yield to a long queue
	ID       string // of the transaction that Attach gave
}

// Blocked is who a refusal says was in the way.
type Blocked struct {
	Holder string
	Queued bool
}

type Ask struct {
	Op            string // lock, try, all, range, table, avail, savepoint, rollback, unlock, validate, release
	Reqs          []Req
	N             int   // LockAvailable's limit, or the number of the call that made the savepoint
	Patience      int64 // its timeout; 0 for none
	ByLockTimeout bool  // SetLockTimeout gives that timeout, and not the context
	Later         bool  // a release by ReleaseLater
}

type Start struct {
	ID, Kind         string
	Group            int64
	Members          int
	Priority, Yields int
	MayYield, Retry  bool
	Gateway          int // the node's number plus one, for the public API
	Lease            int64
	Durable          bool
	Name             string // under which it is to be prepared, or was attached
	Attached         bool
	Shared           bool   // it is the creator or a worker of a shared transaction
	Of               string // the settlement that a sweep looks at
}

type Note struct {
	Promise int
	Bad     bool
	Text    string
	A, B    int64
}

// An Event is one line of a client's history. One of Start, Ask, Result, Until, Note and Stall is set.
type Event struct {
	T         int64
	Txn, Call int
	Start     *Start
	Ask       *Ask
	Result    *Result
	Until     int64  // at T, the system vouched for the transaction's locks until then
	Via       string // by what
	Note      *Note
	Stall     int64 // the process did not run from then until T
}

// A journal is a mapped file, so that SIGKILL loses nothing of it. Its first word is the length of the rest.
type journal struct {
	mu  sync.Mutex
	mem []byte
	enc *gob.Encoder
}

func mapFile(path string, size int) []byte {
	f := must(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644))
	defer f.Close()
	must(0, f.Truncate(int64(size)))
	return must(syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
}

func openJournal(path string) *journal {
	j := &journal{mem: mapFile(path, 2<<30)}
	j.enc = gob.NewEncoder(j)
	return j
}

func (j *journal) Write(p []byte) (int, error) {
	length := (*atomic.Int64)(unsafe.Pointer(&j.mem[0]))
	n := copy(j.mem[8+length.Load():], p)
	length.Add(int64(n))
	return n, nil
}

func (j *journal) add(e Event) {
	j.mu.Lock()
	defer j.mu.Unlock()
	must(0, j.enc.Encode(&e))
}

// readJournal also cuts the file to its length, so call it only once the writer has ended.
func readJournal(path string, each func(*Event)) {
	f := must(os.Open(path))
	var head [8]byte
	f.Read(head[:])
	f.Close()
	os.Truncate(path, 8+int64(binary.NativeEndian.Uint64(head[:])))
	for dec := gob.NewDecoder(bytes.NewReader(must(os.ReadFile(path))[8:])); ; {
		e := new(Event)
		if dec.Decode(e) != nil {
			return
		}
		each(e)
	}
}

// watchStalls reports when this process did not run for 100 ms.
func watchStalls(report func(from, to int64)) {
	for last := now(); ; {
		sleep(10 * ms)
		t := now()
		if t-last > 100*ms {
			report(last, t)
		}
		last = t
	}
}
