package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/api"
	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
)

// forgetWithin leaves room for the longest wait before a start from a disk.
const forgetWithin = 45 * time.Second

// forget spreads an operator's word until it has had its effect: in greetings, which need no quorum, and in
// renewals, for the controller to put in the roster. It is kept no longer, since a new node may take the address.
func (n *node) forget(ctx context.Context, f api.Forget) (none struct{}, err error) {
	addrs, err := n.directory.resolveGone(ctx, f.Nodes)
	if err != nil {
		return none, api.Invalid(err)
	}
	if a := n.agent.Load(); (a == nil || a.in.Left() == 0) && !record.Among(n.directory.identity().Roster.Circle(), n.self.Addr) {
		return none, api.Invalid(fmt.Errorf("without a quorum only a coordinator can pass this on, and %s is none", n.self.Name))
	}
	n.log.Warn("an operator says that nodes are gone for good", "nodes", f.Nodes)
	defer n.directory.forget(addrs)()
	ctx, cancel := context.WithTimeout(ctx, forgetWithin)
	defer cancel()
	for {
		m, err := n.freshMap(ctx)
		awaited := func(addr string) bool { return m.Roster.Has(addr) && !slices.Contains(m.Roster.Forgotten, addr) }
		if err == nil && !slices.ContainsFunc(addrs, awaited) {
			return none, nil
		}
		if clock.Sleep(ctx, 100*time.Millisecond) != nil {
			return none, fmt.Errorf("nothing changed in %v: one of them still has a lease, or others are silent too, or a majority of the coordinators' disks is lost", forgetWithin)
		}
	}
}

// resolveGone returns the addrs of nodes, given by name or address, provided that none answers.
func (d *directory) resolveGone(ctx context.Context, nodes []string) (addrs []string, err error) {
	answers, _ := d.greet(ctx, d.known())
	circle := d.identity().Roster.Circle()
	for _, name := range nodes {
		addr := name
		if i := slices.IndexFunc(circle, func(n record.Node) bool { return n.Name == name }); i >= 0 {
			addr = circle[i].Addr
		}
		if addr == "" || !slices.Contains(d.known(), addr) {
			return nil, fmt.Errorf("the cluster waits for no node %q", name)
		}
		if _, ok := answers[addr]; ok || addr == d.cfg.Advertise.Addr {
			return nil, fmt.Errorf("%s is not gone: it answers", name)
		}
		addrs = append(addrs, addr)
	}
	return addrs, nil
}

// forget counts addrs as gone, until done is called.
func (d *directory) forget(addrs []string) (done func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.gone = append(d.gone, addrs...)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, addr := range addrs {
			i := slices.Index(d.gone, addr)
			d.gone = slices.Delete(d.gone, i, i+1)
		}
	}
}

func (d *directory) forgotten() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.gone)
}
