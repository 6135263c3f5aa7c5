package traffic

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// An audit's cluster is small in every way, so that its transactions meet each limit and each other all the time.
const (
	AuditShards, AuditBudget = 16, 8

	// The random transactions share the tables from 0. The last few of those keep gaps.
	auditTables, firstKeepingGaps = 96, 92
	// HogsTable has so high an exact limit that one transaction can fill a node's lock memory.
	HogsTable, hogsLimit = 1000, 10_000_000
	// Slow commits and idle callers of the public API each have tables of their own.
	firstCommitted, firstIdledOn = 3000, 2000

	workers, committers = 12, 8 // of each process
)

// Audit makes a Client run the audit in place of the ledger's work: random transactions with every kind of call, commits that are
// slow enough for a fault to find them, and the scenes. Its history is strict.
type Audit struct {
	On     bool
	Crowds bool      // also play the scenes that more than double the load
	API    []string  // the nodes' HTTP addresses, to run transactions through the public API too
	Watch  bool      // also see that each of the Seeds stays up, where no driver has their processes
	Flood  int       // also begin this many transactions a second at one owner
	Faults io.Reader // if set, has lines such as "cut 900ms": see network
}

func auditSettings() history.Settings {
	s := history.Settings{Strict: true, Shards: AuditShards, Default: history.Limits{Budget: AuditBudget}, Tables: map[keyspace.Table]history.Limits{}}
	for table := keyspace.Table(firstKeepingGaps); table < auditTables; table++ {
		s.Tables[table] = history.Limits{KeepsGaps: true}
	}
	s.Tables[HogsTable] = history.Limits{ExactLimit: hogsLimit}
	adaptSprawled(s)
	return s
}

// An auditor is one client of an audit.
type auditor struct {
	Client
	*history.Recorder
	out     *history.Writer
	admin   api.Client
	network *network
}

// audit begins transactions until ctx ends, and lets those finish.
func (t Client) audit(ctx context.Context, out *history.Writer, tally *tally) (err error) {
	out.WatchStarvation()
	a := &auditor{Client: t, out: out, network: new(network)}
	options, err := a.dialOptions()
	if err != nil {
		return err
	}
	if t.Options.Certs != "" {
		if a.admin, err = api.NewClient(filepath.Join(t.Options.Certs, "..", "admin")); err != nil {
			return err
		}
	}
	client, err := dial(context.WithoutCancel(ctx), t.Seeds, clock.Now().Add(Patience), append(t.Options.list(), options...)...)
	if err != nil {
		return err
	}
	a.Recorder = trusting(client, out)
	defer a.Close()
	defer tally.countLeft(client)
	if t.Audit.Faults != nil {
		go a.network.obey(t.Audit.Faults)
	}

	var all sync.WaitGroup
	defer all.Wait()
	loop := func(stream int, once func(*rand.Rand)) {
		dice := rand.New(rand.NewPCG(t.Seed, uint64(t.Part<<8+stream)))
		all.Go(func() {
			for ctx.Err() == nil {
				once(dice)
			}
		})
	}
	lanes := []func(context.Context, *history.Recorder, *rand.Rand){new(durableLane).play, new(durableLane).play,
		preparer{t.Seeds, append(t.Options.list(), options...), a.network, out, t.log(), tally}.play, sprawl{}.play}
	for i, play := range lanes {
		loop(96+i, func(dice *rand.Rand) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), Patience)
			defer cancel()
			play(ctx, a.Recorder, dice)
		})
	}
	for i := range workers {
		var last *history.Txn
		loop(i, func(dice *rand.Rand) {
			pause := time.After(time.Duration(float64(workers*t.Parts) * float64(time.Second) / t.Rate))
			last = a.BeginWith(randomOptions(dice, last))
			tally.add(workload.Outcome{Class: workload.Bystander, Err: transact(last, dice)})
			<-pause
		})
	}
	played := scenes
	if t.Audit.Crowds {
		played = slices.Concat(scenes, crowdScenes)
	}
	for i, sc := range played {
		loop(workers+i, func(dice *rand.Rand) {
			a.play(sc, dice)
			time.Sleep(200 * ms)
		})
	}
	for i := range committers {
		loop(64+i, a.commitSlowly)
	}
	for i := 0; t.Audit.Watch && i < len(t.Seeds); i++ {
		loop(192+i, func(*rand.Rand) { a.seeNode(t.Seeds[i]) })
	}
	if len(t.Audit.API) > 0 {
		callers, err := a.newCallers()
		if err != nil {
			return err
		}
		for i := range AuditShards + workers/2 {
			loop(128+i, func(dice *rand.Rand) { callers.work(i < AuditShards, dice) })
		}
		shares := sharer{t.Seeds, append(t.Options.list(), options...), a.network}
		loop(120, func(dice *rand.Rand) { shares.transact(ctx, a.Recorder, dice) })
		loop(121, func(dice *rand.Rand) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), Patience)
			defer cancel()
			shares.play(ctx, a.Recorder, dice)
		})
	}
	if t.Audit.Flood > 0 {
		return a.flood(options)
	}
	return nil
}

func trusting(client *rowlock.Client, out *history.Writer) *history.Recorder {
	r := history.NewRecorder(client, out)
	r.Trusting = true
	return r
}

func (a *auditor) lease() time.Duration { return cmp.Or(a.Options.Lease, holder.DefaultLease) }

// dialOptions have every second process give its certificate as a tls.Config, and the others as a folder.
func (a *auditor) dialOptions() ([]rowlock.Option, error) {
	options := []rowlock.Option{rowlock.WithDialer(a.network.dial), rowlock.WithCerts(a.Options.Certs)}
	if a.Options.Certs == "" || a.Part%2 == 1 {
		return options, nil
	}
	config, err := a.tlsConfig()
	return append(options, rowlock.WithCerts(""), rowlock.WithTLS(config)), err
}

func (a *auditor) tlsConfig() (*tls.Config, error) {
	file := func(name string) string { return filepath.Join(a.Options.Certs, name) }
	cert, errCert := tls.LoadX509KeyPair(file("tls.crt"), file("tls.key"))
	ca, errCA := os.ReadFile(file("ca.crt"))
	config := &tls.Config{Certificates: []tls.Certificate{cert}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(ca)
	return config, errors.Join(errCert, errCA)
}

func (a *auditor) begin() *history.Txn { return a.BeginWith(history.Options{}) }

// randomOptions lets every second transaction yield, and gives each other option to one in four. One that yielded is
// always retried. No lock timeout is so short that it could end a call that never waits.
func randomOptions(dice *rand.Rand, last *history.Txn) history.Options {
	o := history.Options{Yield: dice.IntN(2) == 0}
	if dice.IntN(4) == 0 {
		o.Priority = dice.IntN(5) - 2
	}
	if dice.IntN(4) == 0 || last != nil && last.Yielded() {
		o.RetryOf = last
	}
	o.Others = []rowlock.TxnOption{rowlock.WithLabel(strings.Repeat("é", dice.IntN(100))), rowlock.WithLockTimeout(workload.Evenly(dice, time.Second, long))}
	o.Others = slices.DeleteFunc(o.Others, func(rowlock.TxnOption) bool { return dice.IntN(4) > 0 })
	return o
}

// transact runs one random transaction, on few enough keys that it often waits and deadlocks. It returns what ended it early, if anything.
func transact(t *history.Txn, dice *rand.Rand) (fatal error) {
	table := keyspace.Table(dice.IntN(auditTables))
	var savepoint *history.Savepoint
	for range 1 + dice.IntN(5) {
		switch dice.IntN(12) {
		case 0:
			table = keyspace.Sharded(dice.Uint64N(8))
		case 1, 2:
			table = keyspace.Table(dice.IntN(auditTables))
		case 3, 4:
			savepoint = new(t.Savepoint())
		}
		calls := make([]chan result, []int{1, 1, 1, 1, 2, 3}[dice.IntN(6)])
		for i := range calls {
			calls[i] = later(t, randomCall(dice, table))
		}
		for _, call := range calls {
			if r := <-call; r.Outcome == history.Deadlock || r.Outcome == history.Aborted || r.Outcome == history.Unavailable {
				fatal = r.err
			}
		}
		if fatal == nil && savepoint != nil && dice.IntN(3) == 0 {
			fatal = rollBack(t, *savepoint).err
		}
		if fatal != nil {
			break
		}
		time.Sleep(time.Duration(dice.IntN(3)) * ms)
	}
	if dice.IntN(2) == 0 {
		validate(t)
	}
	switch dice.IntN(10) {
	case 0:
		abandon(t)
	case 1, 2:
		return cmp.Or(fatal, timed(long, t.ReleaseLater).err)
	}
	return cmp.Or(fatal, release(t).err)
}

func randomCall(dice *rand.Rand, table keyspace.Table) call {
	const ordinary, ranged, try = 4, 5, 6 // the last of each kind, in eight
	kind, base := dice.IntN(8), dice.IntN(48)
	var keys keySet
	for range 1 + dice.IntN(5) {
		keys |= of(base + dice.IntN(14))
	}
	c := exclusive(table, keys)
	if dice.IntN(8) == 0 && kind <= ordinary {
		c.timeout = time.Duration(dice.IntN(3000)) * time.Microsecond
	}
	if dice.IntN(4) == 0 {
		c.Mode = keyspace.Shared
	}
	switch {
	case kind <= ordinary:
		return c
	case kind == ranged:
		return c.asRange()
	case kind == try:
		return c.noWait()
	}
	return c.available()
}

// commitSlowly holds a key that other processes wait for, and releases it whether or not it still has it.
// A fault finds most random transactions in a call, which tells them of their loss before Release has to.
func (a *auditor) commitSlowly(dice *rand.Rand) {
	t := a.begin()
	if granted(t, exclusive(keyspace.Table(firstCommitted+dice.IntN(AuditShards)), of(1))) {
		time.Sleep(workload.Evenly(dice, 100*ms, a.lease()+2*time.Second))
		t.NoteHeldUntil()
	}
	release(t)
	time.Sleep(10 * ms)
}
