package renewal

import (
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
)

// ChangeBurden changes what each request carries to the controller.
func (r *Renewer) ChangeBurden(change func(*record.Burden)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.burden)
}

func tellBurden(r *wire.LeaseRequest, b record.Burden) {
	r.Loads, r.Large, r.Cores, r.CoresUsed, r.Crowded = b.Loads, b.Large, b.Cores, b.CoresUsed, b.Crowded
	for _, f := range b.Findings {
		r.Findings = append(r.Findings, &wire.LateNode{Addr: f.Addr, Sure: f.Sure, ExcessNs: int64(f.Excess), ByNs: int64(f.By), Share: f.Share, Usual: f.Usual, Lost: f.Lost})
	}
}
