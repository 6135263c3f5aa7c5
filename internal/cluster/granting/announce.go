package granting

import (
	"context"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/lease"
	"rowlock/internal/net/wire"
)

// broadcastGap is how long a coordinator rests, for each member, after it has told them all of a change.
const broadcastGap = time.Millisecond

// tellConcerned is the first half of rule 4.
func (s *Service) tellConcerned(old, m *placement.Map) {
	for i := range m.Shards {
		if m.Shards[i].Revision == old.Shards[i].Revision {
			continue
		}
		for _, shard := range []record.Shard{m.Shards[i], old.Shards[i]} {
			for _, named := range []record.Owner{shard.Owner, shard.Standby, shard.Incoming()} {
				if member := s.members[named.ID]; member != nil {
					member.news.Send()
				}
			}
		}
	}
}

// broadcast is the second.
func (s *Service) broadcast(now clock.Time) {
	gap := time.Duration(len(s.members)) * broadcastGap
	if s.announced.version == s.current.Version || gap > lease.Slowest || now.Sub(s.announced.at) < gap {
		return
	}
	s.announced.version, s.announced.at = s.current.Version, now
	for _, m := range s.members {
		m.news.Send()
	}
}

// announce tells a member the map's version whenever there is news for it. Every grantor does, so the records come only when it asks for them.
func (s *Service) announce(ctx context.Context, to *member, send func(*wire.LeaseReply) error) {
	for ctx.Err() == nil {
		m, _ := s.cfg.In.View.Map()
		if send(&wire.LeaseReply{News: &wire.MapNews{Version: m.Version}}) != nil {
			return
		}
		select {
		case <-to.news:
		case <-ctx.Done():
		}
	}
}
