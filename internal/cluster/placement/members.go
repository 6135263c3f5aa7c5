package placement

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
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

// Refresh returns the present member list. It reads only the members that have changed, unless one has gone.
func (c MemberList) Refresh(ctx context.Context, s *store.Store) (MemberList, error) {
	version := clientv3.OpGet(versionKey)
	same := unchanged(memberListKey, cmp.Or(c.Changed, -1)) // a census that has been deleted does not mean that there are no members
	resp, err := s.Txn(ctx, []clientv3.Cmp{same}, []clientv3.Op{version},
		version, clientv3.OpGet(memberListKey), clientv3.OpGet(memberPrefix, clientv3.WithPrefix(), clientv3.WithMinModRev(c.Changed+1)))
	if err != nil {
		return MemberList{}, err
	}
	c.Revision, c.Version = resp.Header.Revision, modified(resp, 0)
	if resp.Succeeded {
		return c, nil
	}
	var members []record.Member
	for _, kv := range found(resp, 2) {
		m, err := decodeMember(kv)
		if err != nil {
			s.Distrust(err)
			return ReadMemberList(ctx, s) // which now fails as any call to a silent etcd does
		}
		members = append(members, m)
	}
	members = append(members, c.Members...)
	slices.SortFunc(members, func(a, b record.Member) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.Revision, a.Revision))
	})
	members = slices.CompactFunc(members, func(a, b record.Member) bool { return a.ID == b.ID })
	if all := resp.Responses[2].GetResponseRange().GetCount(); len(c.Members) > 0 && int64(len(members)) != all { // etcd counts the unchanged too
		return ReadMemberList(ctx, s)
	}
	c.Changed, c.Members = modified(resp, 1), members
	return c, nil
}

// Watch calls changed after each change to the members since c, until that fails or ctx ends.
func (c MemberList) Watch(ctx context.Context, s *store.Store, changed func()) {
	_ = s.Watch(ctx, memberListKey, c.Revision, func([]*clientv3.Event) { changed() }) // Refresh tells what is wrong
}

// An incarnation's ID begins with the versions that it speaks and a digest of its name, so that Rivals need not read every member.
func versionPrefix(m record.Member) string { return m.Versions.String() + "." }

func idPrefix(m record.Member) string {
	return fmt.Sprintf("%s%04X", versionPrefix(m), uint16(crc32.ChecksumIEEE([]byte(m.Name))))
}

// Rivals returns the members that may keep a node out: all that have its name or speak other versions, and perhaps a few more.
func Rivals(ctx context.Context, s *store.Store, self record.Member) (members []record.Member, _ error) {
	alike := memberPrefix + versionPrefix(self)
	resp, err := s.Do(ctx, clientv3.OpGet(memberPrefix+idPrefix(self), clientv3.WithPrefix()), clientv3.OpGet(memberPrefix, clientv3.WithRange(alike)),
		clientv3.OpGet(clientv3.GetPrefixRangeEnd(alike), clientv3.WithRange(clientv3.GetPrefixRangeEnd(memberPrefix))))
	if err != nil {
		return nil, err
	}
	for _, kv := range slices.Concat(found(resp, 0), found(resp, 1), found(resp, 2)) {
		m, err := decodeMember(kv)
		if err != nil {
			s.Distrust(err)
			return Rivals(ctx, s, self) // as in Refresh
		}
		members = append(members, m)
	}
	return members, nil
}

// RivalsAhead returns the Rivals that registered before this incarnation did.
func (in *Incarnation) RivalsAhead(ctx context.Context) ([]record.Member, error) {
	members, err := Rivals(ctx, in.cfg.Store, in.Self())
	return slices.DeleteFunc(members, func(m record.Member) bool { return m.Joined >= in.joined }), err
}

func decodeMember(kv *mvccpb.KeyValue) (record.Member, error) {
	return decode(kv, record.Member{Joined: kv.CreateRevision, Revision: kv.ModRevision}, record.Member.Check)
}
