package placement

import (
	"context"
	"encoding/json"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
)

// A MemberList is the members at one revision.
type MemberList struct {
	Members  []record.Member
	Revision int64
	Changed  int64 // the revision at which they last changed
	Version  int64 // of the map
}

// ReadMemberList reads every member.
func ReadMemberList(ctx context.Context, s *store.Store) (MemberList, error) {
	return MemberList{}.Refresh(ctx, s)
}

// Refresh returns the present member list. It reads the members only if they are not c's.
func (c MemberList) Refresh(ctx context.Context, s *store.Store) (MemberList, error) {
	version := clientv3.OpGet(versionKey)
	resp, err := s.Txn(ctx, []clientv3.Cmp{unchanged(memberListKey, c.Changed)}, []clientv3.Op{version},
		version, clientv3.OpGet(memberListKey), clientv3.OpGet(memberPrefix, clientv3.WithPrefix()))
	if err != nil {
		return MemberList{}, err
	}
	c.Revision, c.Version = resp.Header.Revision, modified(resp, 0)
	if resp.Succeeded {
		return c, nil
	}
	c.Changed, c.Members = modified(resp, 1), make([]record.Member, len(found(resp, 2)))
	for i, kv := range found(resp, 2) {
		c.Members[i] = record.Member{Joined: kv.CreateRevision, Revision: kv.ModRevision}
		if err := json.Unmarshal(kv.Value, &c.Members[i]); err != nil {
			return MemberList{}, fmt.Errorf("%s: %w", kv.Key, err)
		}
	}
	return c, nil
}
