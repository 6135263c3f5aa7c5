package granting

import (
	"time"

	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
)

// burdenOf is the other end of renewal's tellBurden.
func burdenOf(r *wire.LeaseRequest) record.Burden {
	b := record.Burden{Loads: r.Loads, Large: r.Large, Cores: r.Cores, CoresUsed: r.CoresUsed, Crowded: r.Crowded}
	for _, f := range r.Findings {
		b.Findings = append(b.Findings, record.Finding{Addr: f.Addr, Sure: f.Sure, Excess: time.Duration(f.ExcessNs), By: time.Duration(f.ByNs), Share: f.Share, Usual: f.Usual, Lost: f.Lost})
	}
	return b
}
