package node

import (
	"log/slog"
	"testing"

	"google.golang.org/grpc/credentials/insecure"

	"rowlock/internal/api"
	"rowlock/internal/placement"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

func TestWhomTheOnlyVoterMustHearFromAfterARestart(t *testing.T) {
	const self, silent = "127.0.0.1:1", "127.0.0.1:2"
	s := store.New(insecure.NewCredentials())
	defer s.Close()
	for _, c := range []struct {
		name           string
		cfg            Config
		owner, greeter string
		all            bool
	}{
		{"a cluster of one", Config{Expect: 1, Join: []string{self}}, self, self, true},
		{"another node had a shard", Config{}, silent, self, false},
		{"its flags name another", Config{Join: []string{silent}}, self, self, false},
		{"it expects another", Config{Expect: 2}, self, self, false},
		{"and is greeted by it", Config{Expect: 2}, self, silent, true},
	} {
		c.cfg.Dir, c.cfg.Advertise.Addr, c.cfg.Log = t.TempDir(), self, slog.New(slog.DiscardHandler)
		open := func() *directory {
			d, err := openDirectory(c.cfg, api.Client{}, s)
			if err != nil {
				t.Fatal(err)
			}
			d.seat, d.leaving = func() record.Seat { return record.Seat{ID: 1, Voters: []uint64{1}} }, func() bool { return false }
			return d
		}
		d := open()
		m := &placement.Map{Roster: record.Roster{Nodes: []record.Node{{Addr: self}}}, Shards: []record.Shard{{Owner: record.Owner{Addr: c.owner}}}}
		d.setOwners(m)
		d.setRoster(m.Roster)
		if err := d.belong(record.Cluster{ID: "test"}); err != nil {
			t.Fatal(err)
		}
		d = open()
		d.heard(api.Hello{Cluster: "test", Addr: c.greeter})
		if _, all := d.survey(t.Context()); all != c.all {
			t.Errorf("%s: all have answered is %v", c.name, all)
		}
	}
}
