package placement

import (
	"context"
	"encoding/json"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
)

// A Census is the members at one revision.
type Census struct {
	Members  []record.Member
	Revision int64
	Changed  int64 // the revision at which they last changed
	Version  int64 // of the map
}

// ReadCensus reads every member.
func ReadCensus(ctx context.Context, s *store.Store) (Census, error) { return Census{}.Refresh(ctx, s) }

// Refresh returns the present census. It reads the members only if they are not c's.
func (c Census) Refresh(ctx context.Context, s *store.Store) (Census, error) {
	version := clientv3.OpGet(versionKey)
	resp, err := s.Txn(ctx, []clientv3.Cmp{unchanged(censusKey, c.Changed)}, []clientv3.Op{version},
		version, clientv3.OpGet(censusKey), clientv3.OpGet(memberPrefix, clientv3.WithPrefix()))
	if err != nil {
		return Census{}, err
	}
	c.Revision, c.Version = resp.Header.Revision, modified(resp, 0)
	if resp.Succeeded {
		return c, nil
	}
	c.Changed, c.Members = modified(resp, 1), make([]record.Member, len(found(resp, 2)))
	for i, kv := range found(resp, 2) {
		c.Members[i] = record.Member{Joined: kv.CreateRevision, Revision: kv.ModRevision}
		if err := json.Unmarshal(kv.Value, &c.Members[i]); err != nil {
			return Census{}, fmt.Errorf("%s: %w", kv.Key, err)
		}
	}
	return c, nil
}
