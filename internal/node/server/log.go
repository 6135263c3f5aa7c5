package server

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// TakeLocalAck is owner.Owner.TakeAck, for an answer of the node's own log.
func (s *Server) TakeLocalAck(ack *wire.Ack) {
	s.Each(func(o *owner.Owner, now clock.Time) { o.TakeAck(ack, now) })
}

// Restore is owner.Owner.Restore.
func (s *Server) Restore(shard int, mark owner.Mark, entries []*wire.Entry) (err error) {
	s.Each(func(o *owner.Owner, now clock.Time) { err = o.Restore(shard, mark, entries, now) })
	return err
}

// HasCustody is owner.Owner.HasCustody.
func (s *Server) HasCustody(shard int, mark owner.Mark, isHolder bool) bool {
	return s.owner.HasCustody(shard, mark, isHolder)
}
