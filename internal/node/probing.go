package node

import (
	"rowlock/internal/cluster/granting"
	"rowlock/internal/cluster/health"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/probes"
)

// probeOthers is a grantor's part in finding sick nodes. It returns when the service ends.
func (n *node) probeOthers(in *placement.Incarnation, service *granting.Service) {
	survey := func() (targets []probes.Target, others []record.Finding) {
		m, _ := in.View.Map()
		owners := map[string]bool{}
		for _, addr := range m.OwnerAddrs() {
			owners[addr] = true
		}
		members := service.MemberList().Members
		newest := map[string]int64{n.self.Addr: -1}
		for _, member := range members {
			if member.Addr != n.self.Addr {
				newest[member.Addr] = max(newest[member.Addr], member.Joined)
			}
		}
		for _, member := range members {
			if member.Joined != newest[member.Addr] {
				continue
			}
			burden := service.Burden(member.ID)
			targets = append(targets, probes.Target{Owner: member.Owner(),
				Node: health.Node{Addr: member.Addr, Zone: member.Zone, Load: burden.Load(), Crowded: burden.Crowded, Owns: owners[member.Addr], Sick: m.Sick.Has(member.Addr)}})
			others = append(others, burden.Findings...)
		}
		return targets, others
	}
	report := func(findings []record.Finding) {
		if len(findings) > 0 {
			n.log.Debug("some nodes answer late", "findings", findings)
		}
		n.lease.ChangeBurden(func(b *record.Burden) { b.Findings = findings })
	}
	probes.Run(service.Context(), probes.Config{Server: n.server.Load(), Dial: n.network.peers.DialStreams, Survey: survey, Report: report})
}

// takeLeadFromSick is for the controller, which is not sick itself unless every coordinator is.
func (n *node) takeLeadFromSick(service *granting.Service, m *placement.Map) {
	for _, c := range m.Coordinators.Nodes {
		if m.Sick.Has(c.Addr) && !m.Sick.Has(n.self.Addr) && !n.stopping.Load() {
			n.supervisor.TakeLeadFrom(service.Context(), c.Peer)
		}
	}
}
