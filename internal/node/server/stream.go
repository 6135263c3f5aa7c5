package server

import (
	"fmt"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// BeginStream is owner.Owner.BeginStream.
func (s *Server) BeginStream(shard int) error { return s.owner.BeginStream(shard, clock.Now()) }

// EndStream is owner.Owner.EndStream.
func (s *Server) EndStream(shard int) { s.owner.EndStream(shard, clock.Now()) }

// NextChanges is owner.Owner.NextChanges, with the batch encoded.
func (s *Server) NextChanges(shard int) (encoded []byte, lag owner.Lag, err error) {
	var batch *wire.Changes
	s.Each(func(o *owner.Owner, now clock.Time) { batch, lag, err = o.NextChanges(shard, now) })
	if err == nil {
		encoded, err = batch.MarshalVT()
	}
	return encoded, lag, err
}

// TakeChanges is owner.Owner.TakeChanges, for an encoded batch that is to be of that shard and epoch.
func (s *Server) TakeChanges(shard int, epoch uint64, encoded []byte) (complete bool, err error) {
	var batch wire.Changes
	if err := batch.UnmarshalVT(encoded); err != nil {
		return false, err
	}
	if int(batch.Shard) != shard || batch.Epoch != epoch {
		return false, fmt.Errorf("the changes are of shard %d at epoch %d", batch.Shard, batch.Epoch)
	}
	s.Each(func(o *owner.Owner, now clock.Time) { complete, err = o.TakeChanges(&batch, now) })
	return complete, err
}
