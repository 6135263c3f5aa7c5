package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/api"
	"rowlock/internal/certs"
	"rowlock/internal/folder"
	"rowlock/internal/placement"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

// identity is what a node keeps on disk, besides etcd's data. No lock depends on it.
type identity struct {
	Cluster string        `json:"cluster"`
	Peer    string        `json:"peer"` // where the other coordinators would look for the etcd member in this folder
	TLS     bool          `json:"tls,omitempty"`
	Founder string        `json:"founder,omitempty"`
	Roster  record.Roster `json:"roster"`
	Owners  []string      `json:"owners,omitempty"` // the addrs of those with shards, while the roster is one node
}

const (
	identityFile = "node.json"
	etcdFolder   = "etcd"
)

// A directory knows which cluster a node belongs to and where its etcd is, with or without a quorum.
type directory struct {
	cfg     Config
	peers   api.Client
	store   *store.Store
	seat    func() record.Seat
	leaving func() bool

	mu      sync.Mutex
	id      identity
	blank   map[string]bool // the nodes without a cluster that wait for this one to found it
	met     map[string]bool // the first few nodes that this process has heard from
	current record.Roster   // as read from etcd by this process; id's may be hearsay
	changed chan struct{}
	gone    []string  // the addrs that an operator is telling it to forget
	warned  time.Time // when survey last said whom it lacks

	saving sync.Mutex
	saved  string
	onDisk atomic.Int64 // the revision of the roster in its folder
}

func openDirectory(cfg Config, peers api.Client, s *store.Store) (*directory, error) {
	d := &directory{cfg: cfg, peers: peers, store: s, blank: map[string]bool{}, met: map[string]bool{}, changed: make(chan struct{})}
	_, err := folder.Read(filepath.Join(cfg.Dir, identityFile), &d.id)
	if _, missing := os.Stat(filepath.Join(cfg.Dir, etcdFolder)); missing == nil && d.id.Peer != "" && d.id.Peer != cfg.Advertise.Peer {
		err = fmt.Errorf("%s is the data folder of the coordinator with the peer address %s: use that address, or an empty folder", cfg.Dir, d.id.Peer)
	}
	if d.id.Cluster != "" && len(cfg.Etcd) == 0 && d.id.TLS != (cfg.Certs != "") {
		err = fmt.Errorf("%s is the data folder of a cluster %s TLS, and that changes only by a backup and a restore",
			cfg.Dir, map[bool]string{true: "with", false: "without"}[d.id.TLS])
	}
	d.saved = fmt.Sprint(d.id)
	d.id.Peer, d.id.TLS = cfg.Advertise.Peer, cfg.Certs != ""
	d.point()
	return d, err
}

// point tells the store where etcd is.
func (d *directory) point() {
	if len(d.cfg.Etcd) > 0 {
		d.store.SetMembers(d.cfg.Etcd)
	} else {
		d.store.SetMembers(d.id.Roster.Endpoints())
	}
}

func (d *directory) identity() identity {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.id
}

func (d *directory) save() error {
	d.saving.Lock()
	defer d.saving.Unlock()
	id := d.identity()
	if id.Cluster == "" {
		return nil
	}
	if fmt.Sprint(id) != d.saved {
		if err := folder.Write(filepath.Join(d.cfg.Dir, identityFile), id); err != nil {
			return err
		}
	}
	d.saved = fmt.Sprint(id)
	d.onDisk.Store(id.Roster.Revision)
	return nil
}

func (d *directory) foreign(own, other string) error {
	return fmt.Errorf("%s is the data folder of another cluster (%s, not %s)", d.cfg.Dir, own, other)
}

// belong ties the node to a cluster for good.
func (d *directory) belong(c record.Cluster) error {
	d.mu.Lock()
	if d.id.Cluster != "" && d.id.Cluster != c.ID {
		defer d.mu.Unlock()
		return d.foreign(d.id.Cluster, c.ID)
	}
	d.id.Cluster, d.id.Founder = c.ID, c.Founder
	d.mu.Unlock()
	return d.save()
}

// setRoster takes the roster from etcd itself.
func (d *directory) setRoster(r record.Roster) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.Revision == d.current.Revision && len(d.current.Endpoints()) > 0 {
		return
	}
	d.current, d.id.Roster = r, r
	d.point()
	d.announce()
}

// refute drops a roster that this node has only heard of, if a quorum has an earlier one. etcd has then gone back to an old disk.
// The forgotten roster would go round in greetings for ever, and hide the true one's heirs.
func (d *directory) refute(read func() (*placement.Map, error)) {
	d.mu.Lock()
	heard, current := d.id.Roster.Revision, d.current.Revision
	d.mu.Unlock()
	if heard == current {
		return
	}
	m, err := read()
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil && m.Roster.Revision < heard && d.id.Roster.Revision == heard && d.current.Revision == m.Roster.Revision {
		d.id.Roster = m.Roster
		d.point()
		d.announce()
	}
}

// setOwners remembers the other nodes of a cluster too small for the roster to name them.
func (d *directory) setOwners(m *placement.Map) {
	var owners []string
	if len(m.Roster.All()) == 1 {
		for _, s := range m.Shards {
			if s.Owner.Addr != "" && !slices.Contains(owners, s.Owner.Addr) {
				owners = append(owners, s.Owner.Addr)
			}
		}
		slices.Sort(owners)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Equal(d.id.Owners, owners) {
		d.id.Owners = owners
		d.announce()
	}
}

// announce wakes the keeper, whose call to roster saves the identity.
func (d *directory) announce() {
	close(d.changed)
	d.changed = make(chan struct{})
}

// roster returns the roster from etcd, once it is on disk: after a power cut the coordinators must find each other.
func (d *directory) roster() (record.Roster, <-chan struct{}) {
	d.mu.Lock()
	r, changed := d.current, d.changed
	d.mu.Unlock()
	if err := d.save(); err != nil {
		d.cfg.Log.Warn("cannot save where the coordinators are", "err", err)
	}
	return r, changed
}

func (d *directory) hello() api.Hello {
	id := d.identity()
	return api.Hello{Cluster: id.Cluster, Addr: d.cfg.Advertise.Addr, Leaving: d.leaving(), Roster: id.Roster, Forgotten: d.forgotten(), Seat: d.seat()}
}

// heard learns from another node's greeting, or its answer to ours.
func (d *directory) heard(h api.Hello) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case h.Cluster == "":
		if h.Addr != d.cfg.Advertise.Addr && len(d.blank) < witnesses {
			d.blank[h.Addr] = true
		}
	case d.id.Cluster != "" && h.Cluster != d.id.Cluster:
		return &api.Error{Status: http.StatusConflict, Message: d.id.Cluster}
	case d.id.Cluster == "" || h.Roster.Revision > d.id.Roster.Revision:
		d.id.Cluster, d.id.Roster = h.Cluster, h.Roster
		d.point()
	}
	if h.Addr != d.cfg.Advertise.Addr && len(d.met) < witnesses {
		d.met[h.Addr] = true
	}
	return nil
}

func (d *directory) waiting() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.blank)
}

// greet says hello to several nodes at once, and returns their answers by the address asked.
// The error is set if the only ones to answer are of another cluster.
func (d *directory) greet(ctx context.Context, addrs []string) (answers map[string]api.Hello, err error) {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	hello, answers := d.hello(), map[string]api.Hello{}
	for _, addr := range slices.Compact(slices.Sorted(slices.Values(addrs))) {
		if addr == "" || addr == hello.Addr {
			continue
		}
		wg.Go(func() {
			h, failure := d.peers.Hello(ctx, addr, hello)
			mu.Lock()
			defer mu.Unlock()
			if refusal, ok := errors.AsType[*api.Error](failure); ok && refusal.Status == http.StatusConflict {
				err = d.foreign(hello.Cluster, refusal.Message)
			} else if ok && slices.Contains([]int{http.StatusUpgradeRequired, http.StatusForbidden, http.StatusBadRequest}, refusal.Status) {
				err = fmt.Errorf("%s refuses this node: %w", addr, refusal)
			} else if certs.Refused(failure) && hello.Cluster == "" {
				err = failure
			} else if failure == nil && d.heard(h) == nil && h.Cluster != "" {
				answers[addr] = h
			}
		})
	}
	wg.Wait()
	if len(answers) > 0 {
		err = nil
	}
	return answers, err
}

// known lists the nodes most likely to know where etcd is.
func (d *directory) known() []string {
	id := d.identity()
	addrs := slices.Concat(d.cfg.Join, id.Owners, []string{id.Founder})
	for _, n := range id.Roster.Circle() {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// survey returns the seat of each node that may be a coordinator, and whether all answered that could know better than this one.
// A node that an operator is forgetting counts as one with an empty disk.
func (d *directory) survey(ctx context.Context) (seats []record.Seat, all bool) {
	answers, _ := d.greet(ctx, d.known())
	heard, gone := map[string]bool{d.cfg.Advertise.Addr: true}, d.forgotten()
	hear := func(addr string, s record.Seat) {
		if s.Addr = addr; !heard[addr] { // a node can be known by two names
			seats, heard[addr] = append(seats, s), true
		}
	}
	for _, h := range answers {
		hear(h.Addr, h.Seat)
		gone = append(gone, h.Forgotten...)
	}
	for _, addr := range gone {
		hear(addr, record.Seat{})
	}
	seat := d.seat()
	d.mu.Lock()
	defer d.mu.Unlock()
	addrs, expected := d.awaited()
	silent := slices.DeleteFunc(addrs, func(addr string) bool { return heard[addr] || answers[addr].Cluster != "" })
	all = len(silent) == 0 && len(d.met)+len(d.gone) >= expected
	if !all && seat.Alone() && !seat.Running && time.Since(d.warned) > 10*time.Second {
		d.warned = time.Now()
		d.cfg.Log.Warn("this disk names one voter, and may be old: waiting to hear from the other nodes", "silent", silent, "expect", d.cfg.Expect)
	}
	return seats, all
}

// silent names the other nodes of the roster's circle that have no seat in a survey.
func (d *directory) silent(seats []record.Seat) (names []string) {
	heard := map[string]bool{d.cfg.Advertise.Addr: true}
	for _, s := range seats {
		heard[s.Addr] = true
	}
	for _, n := range d.identity().Roster.Circle() {
		if !heard[n.Addr] {
			names, heard[n.Addr] = append(names, n.Name), true
		}
	}
	return names
}

// awaited says which nodes a survey must hear from, and how many others at least. They are those of the roster.
// But a roster of one may have been outgrown, so then they are all that the disk or the flags know of.
func (d *directory) awaited() (addrs []string, others int) {
	for _, n := range d.id.Roster.All() {
		addrs = append(addrs, n.Addr)
	}
	if len(addrs) != 1 {
		return addrs, 0
	}
	addrs = slices.Concat(addrs, d.id.Owners, d.cfg.Join)
	return slices.Compact(slices.Sorted(slices.Values(addrs))), min(d.cfg.Expect-1, witnesses)
}
