package placement

import (
	"cmp"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

const (
	// keptBytes of changes hold every record of the most shards several times over.
	keptBytes = 1 << 20
	// newsBytes is the most in one message, which the next renewal on that link waits behind.
	newsBytes = 256 << 10
	// stepBytes is the most of a single step, which may have every shard. Every node would read a larger one from etcd.
	stepBytes = 768 << 10
)

// A step is the records that took a view from one version to the next that it had. A refresh leaves out those that were
// written again, so no part of a step is a map that ever was.
type step struct {
	after, version int64
	records        []*wire.MapRecord
	bytes          int
}

// steps are a view's latest, the earliest first.
type steps struct {
	all   []step
	bytes int
}

func (s *steps) add(after, version int64, kvs []*mvccpb.KeyValue) {
	next := step{after: after, version: version}
	for _, kv := range kvs {
		r := &wire.MapRecord{Key: kv.Key, Value: kv.Value, Created: kv.CreateRevision, Modified: kv.ModRevision}
		next.records, next.bytes = append(next.records, r), next.bytes+r.SizeVT()+100 // with what holds it
	}
	for s.all, s.bytes = append(s.all, next), s.bytes+next.bytes; s.bytes > keptBytes; s.all = s.all[1:] {
		s.bytes -= s.all[0].bytes
		s.all[0] = step{}
	}
}

// Changes returns the first of the records that a view at the given version lacks. It returns none if they are too many, or too old.
func (v *View) Changes(after int64) (records []*wire.MapRecord) {
	v.mu.Lock()
	defer v.mu.Unlock()
	first, _ := slices.BinarySearchFunc(v.steps.all, after+1, func(s step, version int64) int { return cmp.Compare(s.version, version) })
	bytes := 0
	for _, s := range v.steps.all[first:] {
		if bytes += s.bytes; bytes > newsBytes && len(records) > 0 || bytes > stepBytes || s.after > after {
			break
		}
		records, after = append(records, s.records...), s.version
	}
	return records
}

// Hear takes in what a grantor has sent on its lease link, and returns the version of the map that the node then has.
func (in *Incarnation) Hear(news *wire.MapNews) int64 {
	m, _ := in.View.Map()
	if news.After != 0 && news.After <= m.Version {
		kvs := make([]*mvccpb.KeyValue, len(news.Records))
		for i, r := range news.Records {
			kvs[i] = &mvccpb.KeyValue{Key: r.Key, Value: r.Value, CreateRevision: r.Created, ModRevision: r.Modified}
		}
		if in.View.apply(kvs) != nil || len(kvs) == 0 {
			in.Hurry() // it must read etcd after all
		}
		m, _ = in.View.Map()
	}
	// Others can write to an external etcd, so there every node goes on looking for itself.
	if !m.External() {
		in.noteNews(clock.Time(news.Confirmed))
	}
	return m.Version
}

func (in *Incarnation) noteNews(confirmed clock.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.told = clock.Now()
	if !in.checking {
		in.confirmed = max(in.confirmed, confirmed)
	}
	if in.told.Sub(confirmed) < checkEvery {
		in.cfg.Store.Wake()
	}
}
