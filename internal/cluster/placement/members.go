package placement

import (
	"cmp"
	"context"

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
	same := unchanged(memberListKey, cmp.Or(c.Changed, -1)) // a census that has been deleted does not mean that there are no members
	resp, err := s.Txn(ctx, []clientv3.Cmp{same}, []clientv3.Op{version},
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
		if c.Members[i], err = decode(kv, record.Member{Joined: kv.CreateRevision, Revision: kv.ModRevision}, record.Member.Check); err != nil {
			s.Distrust(err)
			return ReadMemberList(ctx, s) // which now fails as any call to a silent etcd does
		}
	}
	return c, nil
}

// JoinedAhead returns the members that registered after a revision, and before this incarnation did.
func (in *Incarnation) JoinedAhead(ctx context.Context, after int64) (members []record.Member, _ error) {
	resp, err := in.cfg.Store.Do(ctx, clientv3.OpGet(memberPrefix, clientv3.WithPrefix(), clientv3.WithMinCreateRev(after+1), clientv3.WithMaxCreateRev(in.joined-1)))
	if err != nil {
		return nil, err
	}
	for _, kv := range found(resp, 0) {
		if m, damage := decode(kv, record.Member{}, record.Member.Check); damage == nil { // damage is for ReadMemberList to report
			members = append(members, m)
		}
	}
	return members, nil
}
